# Concurrent downloads can fail under packet loss

**Found by.** An independent test of the clients, by a model.

**Symptom.** With `network.packet_loss` of 1%, 8 of 2,659 downloads got `payload_unavailable` although every shard existed.

**Likely cause.** Packet loss limits each connection to a small share of the uplink, which neither the API's window nor a retrieval's timeouts account for.
A retrieval asks again for data that is still queued. The copies fill the connections, which then drop the answers to other retrievals. No trace of a live failure confirms this.

**Attempt.** We limited the window by the connections' rates under loss, from the formula of Mathis. The table has one live run of each variant:
`standard` with 7 validators, 4 builders, 1% loss and 70 slots, and 64 clients that download random slots from random nodes.

| Variant | Payloads | `payload_unavailable` | `overloaded` | Payloads after more than 8 slots |
|---|---|---|---|---|
| Unchanged | 3,154 | 1 | 0 | 1 |
| Smaller window | 1,364 | 0 | 54 | 37 |
| The same, held for the estimated transfer time | 1,324 | 0 | 67 | 43 |

Both variants halve the throughput and fail more requests, so we kept neither. With 10 validators, 2 builders and up to 32 clients, none of 3,388 downloads failed on the unchanged code.

**Second attempt.** We gave a client's rebuild a minimum of 0.5, 1, 1.5 or 2 slots between its requests, each with and without skipping the further rebuilders once an
acknowledged one timed out. In the test's model, none of these variants, nor the skipping alone, removed the failures at 5 slots for each payload (1 to 5 of 60, against 3).
Every minimum of a slot or more raised them at 6 and 7 slots, from 4 and 9 to at least 9 and 19, because a dropped answer is then requested too late. We kept none.

**Test.** `concurrent_retrievals_succeed_on_slow_connections` is expected to fail. It models the slow connections, and 3 of its 60 retrievals fail.

**Closed** by [the scheduler of shard requests](../../decisions/shard-scheduler.md). The tests now pass.
