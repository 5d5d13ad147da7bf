# A builder on a slow uplink that seldom won bid as if its blocks were certain

**Found by.** An independent test of the open leads of 0.6.0, by a model.

**Symptom.** With a win share of 2%, an uplink of 1 Mbit/s and payloads of 2 MB, a builder bid 91% of the value and won 11 of 600 slots. Each was a no-op.

**Cause.** The pilots ran with whichever builders won their slots, and all builders shared the result. The estimate of a proof's delivery used the uplink of builder 0 for all.

**Fix.** Builders are [grouped by link and latency](../../decisions/pilot-runs.md#builders-on-different-links), and each group has its own pilots, budget and decision time. The results are
entries of `economics.overrides`. An `economics.proving_budget` still holds for all builders, as in earlier files.

With sizes from 50 kB to 2 MB and an uplink of 100 kbit/s, the builder then still lost 22 of 23 blocks that it had bid as certain. They were smaller than every payload of the sample, which
favours large ones. If no smaller payload of the sample is timely, the run's smaller sizes are now bisected. Under `whole` gossip, a timely payload's further copies
also delayed a small proof, which the sample ignored. Such a payload now counts as late.

**Cost.** Each further group adds its pilots, with up to four slots for each trial. That is 32 slots if its screening passes.

**Tests.** `rare_winner_on_a_slow_uplink_bids_by_its_own_chance` in `crates/virtual/tests/theory/bids.rs`, and `builder_links.rs` beside it. The first, and those of the slow builder's wins and
of its decision time, were seen to fail without the fix. Those of the smallest payloads and of the delayed proof were written with their fixes, from the failing runs. The other two check that the fix changes nothing for a link that suffices.
