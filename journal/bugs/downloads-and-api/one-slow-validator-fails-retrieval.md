# One slow validator fails a retrieval without any fault

**Found by.** An independent test of recent fixes, by a model. Version 0.4.0 has it too.

**Symptom.** With 2 MB payloads and one of 10 validators at 2 Mbit/s, that validator fails to return a proven payload, which violates availability.
The [known case](../gossip-and-links/pushed-backlog-starts-no-backoff.md) had a majority of slow validators.

**Cause.** The validator's downlink carries 3 MB a slot. Gossip needs at least 2 MB of that, and the builder sends a shard of 0.5 MB. In a trace of seed 3, the downlink is full from the first slots on in both modes.

1. The validator lacks each payload and its shard when it needs them, so it starts a rebuild in nearly every slot.
2. Each pass of a rebuild asks every validator for its shard. The three or four passes of a slot request over 10 MB.
3. Shards share the queue of gossip chunks, and the full queue drops them. At most about one shard a slot arrives under `announced`, and almost none under `segmented`.
4. A client's retrieval competes with those rebuilds, and does not get its 4 shards in 8 slots. A rebuilder's answer has the background priority, and is dropped too.

**Attempts.** Each cell counts the virtual runs with a violation, of seeds 1 to 20.

| Change | `announced` | `segmented` |
|---|---|---|
| None | 15 | 16 |
| During the backoff, a gossip request times out after 3 slots instead of one | 16 | 16 |
| During the backoff, gossip requests no chunk of an earlier slot | 16 | 16 |
| Both | 16 | 16 |
| A node suspends its other retrievals while a client has waited beyond an observation deadline | 15 | 16 |
| All three | 11 | 11 |

None was kept. With the two changes to gossip, chunks still take most of the downlink. The third change lets a client delay the retrievals that votes wait for.
A fix would have to reserve a part of the downlink for clients, across gossip, rebuilds and repair.

**Test.** `payloads_stay_available_on_one_slow_validator` is expected to fail.

**Closed** by [the scheduler of shard requests](../../decisions/shard-scheduler.md). The tests now pass.
