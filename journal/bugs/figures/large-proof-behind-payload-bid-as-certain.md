# A builder on a slow uplink bid as certain for blocks whose payload delays a large proof

**Found by.** An independent test of the fixes of the pilot runs, by a model.

**Symptom.** With an uplink of 1 Mbit/s, payloads of 50 kB to 2 MB and proofs of 300 kB, 83 of the 98 blocks that a builder had bid as certain were no-ops. Their payloads were in time,
and the proof waited behind their copies.

**Cause.** The pilots of the budget replaced each payload that is usually late by an empty one. That was about 90% of the trials, so they measured a proof on an idle uplink.

**Fix.** They replace it by one of the run's timely payloads, also in the pilots of rational builders. In the same six runs, that builder bids for no block as if it were certain.

**Cost.** The pilots carry more bytes. There is still one budget for all timely sizes, so the chance is their average.

**Test.** `builder_bids_little_for_a_timely_payload_that_delays_its_large_proof` in `crates/virtual/tests/theory/builder_links.rs`. Its scenario was seen to fail without the fix.
