# Open: concurrent downloads can fail under packet loss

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
Longer timeouts between a retrieval's requests on slow connections remain to be tried.

**Test.** `concurrent_retrievals_succeed_on_slow_connections` is expected to fail. It models the slow connections, and 3 of its 60 retrievals fail.
