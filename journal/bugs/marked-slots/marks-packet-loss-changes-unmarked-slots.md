# Live runs differ if packet loss overloads the connections

**Found by.** An independent test of the marking of slots, by a model.

**Symptom.** With 4 validators, payloads of 300 kB, `time_scale = 3` and 1% packet loss, each run changes at some slot from proven slots to no-ops. That slot differs between
live runs, with or without a restart. 0.4.0 has it too.

**Cause.** The payload delay exceeds its bound in all 36 slots, so the connections are at their limit. A connection's window and backlog carry any difference in its messages into all later slots.
On the virtual engine, one early restart changes outcomes much later. We did not trace which message first differs between live runs.

**What we tried.** We built the draws with 32,768 counters instead of 256, which had [helped most under a `loss` fault](restart-changes-slots-under-loss.md). It did not help here.

| Counters | First no-op in five undisturbed live runs |
|---|---|
| 256 | Slots 8, 10, 10, 11 and 16 |
| 32,768 | Slots 11, 11, 15, 17 and 36 |

Marks cannot fix it, because runs without any failure differ too.

The [backoff of gossip](../gossip-and-links/slow-downlink-collapse.md) removes most of the no-ops. In virtual runs of seeds 1 to 150, 97% of slots 13 to 36 are proven instead of 43%.
An early restart still changes one of those outcomes in about half of the seeds, but no longer in seed 88, so the test now runs seeds 81 to 100.

**Test.** `outcomes_under_packet_loss_do_not_depend_on_earlier_messages` is expected to fail. The script was not rerun.

**Partly closed** by [one machine model](../../decisions/machine-model.md): undisturbed runs are equal. An unplanned restart still changes unmarked slots, until it is replayed.
`connections_that_packet_loss_overloads_give_the_virtual_rows` replaces the test, with the same seeds and crashes.
