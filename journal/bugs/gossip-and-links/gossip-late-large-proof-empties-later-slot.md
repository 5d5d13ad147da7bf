# A late 4 MB proof emptied a later slot under `whole` gossip

**Found by.** An independent test of gossip, by a model.

**Symptom.** With 10 validators, 11 builders, a `delay` of 85 ms and every third proof released at 860 ms, slots 16 and 24 of 40 were empty with `block-late`.
Their blocks had a p99 arrival of 349 and 382 ms, against a prevote deadline of 300 ms.

**Cause.** The pacing of A6 left out packet headers, which add 3.6%, so it wrote faster than the uplink sent. The late proof and the next two kept the uplink of slot 16's proposer busy
without a break, and the excess accumulated. Its chunks took 300 ms to arrive, and its block waited behind them on the same connections.

**Fix.** Under `whole` gossip the pacing counts the headers. The table has the empty slots of 600, from seeds 11 to 16. Allowances of 6% and 12.5% lost none either.

| Builders | `delay` | Before | After |
|---|---|---|---|
| 11 | 85 ms | 3 | 0 |
| 11 | 100 ms | 10 | 0 |
| 4 | 95 ms | 2 | 0 |

**Where else.** Payloads and shards share the fix, although late payloads of up to 4.5 MB lost no slot without it. In the other gossip modes, blocks and votes overtake paced messages.

**Test.** `late_large_proof_costs_no_later_slot_under_whole_gossip` was expected to fail before. The script passes.

**Cost.** Runs in which validators pace under `whole` gossip have other digests. We ran the overload experiment again, and the manual has its new figures: with both causes at 6 MB,
no-ops rose from 17 to 24. In study 3, the `whole` runs of 1 to 4 MB keep their outcomes, and their p99 rises by at most 4 ms. Its text and table are unchanged, and we did not redraw its plots.
