# A builder deferred the repair of a lost chunk behind its large proof

**Found by.** An independent test of the protocol, by a model. It was a regression from [rule A12](tcore2-builder-uplink-congestion-persists.md), and no release had it.

**Symptom.** With payloads of 2 MB, proofs of 1 MB, a builder's uplink of 14 Mbit/s and 1% loss, 34 of 180 honest blocks were no-ops without any timely validator.

**Cause.** A chunk that is lost on its way to the root of a stripe has the builder as its only source. The requests for it waited behind the shards, and the proof then overtook them and filled the uplink until the deadline.
A12 treated them like requests for chunks that were still queued.

**Fix.** Once the payload has left the uplink, requests for its chunks do not wait, until their responses have taken one `relay_timeout`. That bounds the delay of the proof. [A later fix](tretr-repair-budget-sustains-noops.md) reduced this budget.

| No-ops | Without A12 | Before | After |
|---|---|---|---|
| 14 Mbit/s, 1% loss, 180 slots | 0 | 34 | 0 |
| 14 Mbit/s, 3% loss | 9 | 103 | 0 |
| 16 Mbit/s, 3% loss | 0 | 17 | 0 |
| 12 Mbit/s, 1% loss | 35 | 34 | 0 |
| The scenario of A12, 880 slots | 111 | 0 | 0 |
| With 5% loss | 462 | 45 | 24 |
| With 3 of 12 validators crashed | 81 | 23 | 26 |

**Attempts.** Admitting only requests for one chunk left 13 no-ops in the second row. Twice the budget, or a wait after the payload has left, gained nothing overall.

**Cost.** A proof can leave up to one `relay_timeout` later. The rows of runs in which a builder's backlog exceeds `relay_timeout` can change.

**Test.** `repair_of_a_lost_chunk_does_not_wait_behind_a_large_proof` has the first row, which the program without the fix fails.
