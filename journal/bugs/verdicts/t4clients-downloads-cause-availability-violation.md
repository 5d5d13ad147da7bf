# On the wall clock, clients' downloads can make a run report a violation

**Status.** Open.

**Found by.** An independent test of the clients, by a model. Version 0.6.0 has the bug too.

**Symptom.** Four hosts with real downlinks of 100 Mbit/s run 12 validators under `--clock wall`. Each node has 28 clients that download old payloads of 2 MB. The run exits with 1 and `retrieval-failed`,
although no node is down. Without the clients, availability holds. It did not appear in one run under `paced`.

**Cause.** Up to 32 retrievals of each node share the link, so they time out together and none is queued. The node answers `payload_timeout`, and the run's own client recognizes overload only by a queue.

**Attempts.** Both made a timeout `overloaded` if only the link could have delayed the shards. They were reverted, because they excused more retrievals and did not change the verdict.

| Evidence for `overloaded` | Clients' `payload_timeout` | Runs with a violation |
|---|---|---|
| Only a queue, as today | 952 | 1 of 1 |
| W validators have begun to send this payload's shard. | 194 and 238 | 2 of 2 |
| W validators have begun to send any shard, and have not failed or denied this one. | 62 to 77 | 3 of 3 |

The remaining failures were not traced. The run's client has its own timeout, only 1 s above the node's, which a lost packet can use up. Fewer concurrent retrievals were not tried, because
[such limits failed other downloads](../preflight/restricted-node-times-out-downloads.md).

**Test.** `timeout_is_an_overload_only_if_enough_validators_are_sending_their_shards` is an expected failure. It passed with the second attempt, so it covers only the node's part.
