# Under `whole` gossip, copies of a late proof kept the bids from the proposer

**Found by.** A model, among the runs of [an earlier fix](../gossip-and-links/rules-whole-gossip-still-costs-successor.md).

**Symptom.** With 50 validators and a late 4 MB proof, the next slot was lost as `outcome-rejected`.

**Cause.** The proposer lacked the proof at the deadline and asked eight validators for it (F5), besides its mesh. Bids and observations share the downlink with those copies. It had `late`
evidence 282 ms before its slot, but the `noop` bids took 350 ms. At A4's last timeout it took the only bid, `proven` without evidence.

**Fix.** Under `whole`, the proposer requests only as many copies as take half of the time until that timeout, and at least two. On the default home links that is three of 4 MB, and still eight of 1.5 MB.

**Where else.** Builders have the fastest links and still ask eight. The other gossip modes have priority queues.

**Tests.** `late_proof_whose_gossip_exceeds_the_delay_bound_costs_no_successor` and the case `proof-copies-delay-bids` fail without the fix. The mutant is `f5-query-count`.
Once [the pacing counted packet headers](../gossip-and-links/gossip-late-large-proof-empties-later-slot.md), the mutant passed the case, which therefore has other release times now. The test keeps the original ones.
Later the mutant passed the case again, probably because the draw of the queried validators had changed. It also passed over 130 other seeds and release times.
`proposer_limits_proof_queries_to_its_link_rate_under_whole_gossip` now catches it by counting the queries, which depends on no draw. The case remains, unchanged.
The rule still reduces the proposer's traffic, but we no longer have a run in which it saves a slot.

**Cost.** Such a proposer is less likely to get a late proof of several MB, whose block then becomes a no-op.
