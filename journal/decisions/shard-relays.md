# Shard relays

## Problem

The builder sent every validator its shard. With 10,000 live validators the slowest had their samples just before the deadline
([multi-host.md](multi-host.md)). At 30,000, a shard of a 1 MB payload has 128 bytes and its message 756, most of them a Merkle path.
The builder then sends 30,000 messages and 23 MB.

The virtual engine does not show that limit, because it charges no CPU time for a message. Direct delivery was already timely for all
30,000 validators there. Only the builder's messages and bytes show the gain; no live run of that size was made.

## Options

| Option | Result |
|---|---|
| One message to each group's relay | Not built. A group's shards are not consecutive, so each keeps its own path and the bytes stay the same. At 1,000 validators the message has 100 kB, and waits two or three round trips for slow start. |
| Under `full`, one member of each group derives the shards from the gossiped payload (commit bd0d0d6) | In 200 standard slots the builders sent 7.1 MB a slot instead of 10.6. The time to save (p50 44.0 ms, p99 86.0 ms) and the 2,040 flushes a slot were unchanged. It adds 31 encodings a slot, about 80 ms of CPU time by the cost model, and does nothing for `sampling`. A group that gossip does not reach gets no shards either. Reverted, without a measurement on several hosts. |
| **At most 1,024 subtrees of the shard tree, each to one of its validators** | Chosen. A range shares one path, and fits in TCP's initial window. Up to 1,024 validators nothing changes. |

We expected derived shards to cost a flush, because they arrive after the vote. That was wrong: the flush at the deadline covers them.

## Result

`slotsim run standard --engine virtual --slots 30`, with `validators.count`, `protocol.availability` and, for direct delivery,
`protocol.shard_message_limit = 30000`. Every slot was proven, and every validator was `timely` in each. The last two columns are all
that the leading builder sent in the run.

| Availability | Validators | Delivery | Payload arrival, mean p50 and p99 | Messages | Bytes |
|---|---|---|---|---|---|
| `full` | 1,000 | Direct | 61 and 111 ms | 20,731 | 185 MB |
| `full` | 30,000 | Direct | 66 and 111 ms | 518,559 | 510 MB |
| `full` | 30,000 | Relays | 66 and 111 ms | 24,505 | 197 MB |
| `sampling` | 1,000 | Direct | 32 and 56 ms | 19,351 | 97 MB |
| `sampling` | 30,000 | Direct | 43 and 67 ms | 517,729 | 456 MB |
| `sampling` | 30,000 | Relays | 33 and 58 ms | 23,675 | 143 MB |

## The fallback under `sampling`

Nothing acknowledges a range, because a Byzantine relay could acknowledge and forward nothing. The validators ask the builder instead.
Three versions of that rule failed.

1. The timeout doubled while nothing had arrived. With 100 ms a hop and a third of the custodians silent, 4 of 24 validators were `late`.
2. Each arrival postponed the request for missing samples, as in 0.3.0. With silent relays too, 13 of 24 were `late`.
3. The postponement ended one delay bound before the deadline. Every validator was `timely`, but fuzz seed 12817 made an honest block a
   `data-uncertain` no-op. With another hop delay, that case failed without relays too.

Arrivals now postpone nothing. The postponement had protected a builder that was still sending its shards. If overloaded hosts
delay samples by more than three relay timeouts under `--clock wall`, the builder now gets a request for each of them.

The builder still answers requests one by one: those for the samples of silent custodians, and those of rule A5.
