# A late 4 MB proof empties a later slot under `whole` gossip

**Found by.** An independent test of gossip, by a model.

**Symptom.** With 10 validators, 11 builders, a `delay` of 85 ms and every third proof released at 860 ms, slots 16 and 24 of 40 are empty with `block-late`.
Their blocks have a p99 arrival of 349 and 382 ms, against a prevote deadline of 300 ms.

**Cause.** Not traced. The blocks probably wait behind copies of a proof.

**Status.** Open. No fix was tried, for lack of time. No record is wrong.

**Test.** `late_large_proof_costs_no_later_slot_under_whole_gossip` is expected to fail. The script fails.
