# On the wall clock, clients' downloads can make a run report a violation

**Status.** Fixed.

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

**Fix.** The stated cause was wrong in one respect: the retrievals did not share the link equally. The scheduler gives each validator's window to the oldest retrieval, so a later one
had often sent no request when its timeout passed. It was queued, but had the state `Started`. Two changes follow.

1. A retrieval starts once it has asked every source, or enough validators that have not failed it. Until then the queue's timeout and the queue's metric apply, and the checker is unchanged.
2. A request was aborted after 2 s even while its body arrived, and then sent again, which wasted the link that was the bottleneck. Its timeout now applies to silence,
   and a validator whose slow response is still arriving gets no further request.

The two were measured only together: four hosts in network namespaces with downlinks of 100 Mbit/s, 12 validators, 28 clients on each, one run each on a busy machine.

| Build | Downloads | `payload_timeout` | Availability |
|---|---|---|---|
| 0.7.0 | 2,473 | 326 | Violated twice |
| With the fix | 2,787 | 0 | Holds, with 13 of 13 sample retrievals |

**Tests.** `download_that_waits_for_a_slow_response_to_another_is_overloaded` and `response_that_advances_is_not_aborted_at_the_timeout_of_its_request` failed without the fix.
They replace the expected failure `timeout_is_an_overload_only_if_enough_validators_are_sending_their_shards`, which specified the second attempt: it excused a validator that sent a head and no body.
