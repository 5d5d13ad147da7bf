# Virtual engine: speed with the TCP model

Targets: half the one-thread time of 0.2.0 (02b9965), and the 50,000 standard slots in 90 s on 32 cores. **Both were missed.**
The changes below recover part of what 0.3.0 had added, and it is still slower than 0.2.0: by 23% on one thread and by 11% in the
full run (medians; [the runs](speed-0.5.0.md#virtual-engine)). No change altered the digest of `standard`, `noop-run`,
`partition`, `gossip-overload` or a `sampling` run.

## Roofline

A slot has 39,500 events, against 44,400 in 0.2.0. In the first 29 slots, a slot had 14,600 chunk arrivals, 5,400 second events of
chunks that met a busy downlink, 4,000 flushes, 2,800 attestations, 2,300 proofs, and about 1,000 each of shards, blocks, both
certificates, deadlines and gossip timers. At the 50 ns that [virtual-engine.md](virtual-engine.md) estimates for an event in the cache,
that is 2 ms. We measure 290 ns. The nodes take about 5 MB and a core's L2 cache 1 MB. The machine has no performance counters, so
cache misses were not counted, but the hottest instructions in `perf annotate` follow first loads.

`TcpSender::send_message` and its calendar were 15.5% of the first profile. After the change to them, no source line had more than 2%.

With threads, a window takes as long as its busiest partition. Counting an event or a send as one unit, a slot has 65,800:

| Cluster size limit | Lookahead | Windows a slot | Critical path, 8 partitions | 16 | 24 | 31 |
|---|---|---|---|---|---|---|
| 1 | 0.32 ms | 599 | 16,700 | 12,600 | 11,100 | 10,500 |
| 32 | 0.45 ms | 444 | 20,100 | 16,100 | 14,600 | 14,000 |
| 64 | 1.13 ms | 206 | 23,000 | 18,700 | 17,900 | 17,700 |

So 16 partitions can be at most 5.2 times as fast as one, and the rest of their CPU time is waiting. At the one-thread cost of a unit
that is 2.2 ms a slot, above the target of 1.8 ms even if the exchange were free. The builder's sends of the shards alone are about
1,200 units in one window. The checker's thread takes about 0.9 ms a slot on a loaded machine, and is not the limit.

## One thread, each change against the one before

CPU ms a slot of `benchmark standard 80 1`, with the binaries started at once on one core, on three cores of a machine at a load
above 100. Figures compare only within a row.

| Change | Before | After | Gain |
|---|---|---|---|
| `SnapshotAttestation` boxed: it had enlarged every event from 128 to 192 bytes | 20.0, 20.3, 23.9 | 19.7, 19.6, 23.3 | 2% |
| The queue sorts up to 32 keys ahead, so that the prefetch stages span buckets | 19.7, 19.6, 23.3 | 18.4, 18.7, 22.1 | 6% |
| Connections in a vector in order of use; calendars try both ends first (measured together) | 19.5, 17.4, 17.9 | 17.2, 16.0, 16.5 | 9% |
| A disk's tip and all gossip entries are prefetched | 20.6, 19.9, 21.5 | 20.1, 19.3, 20.8 | 3% |
| All four | 23.8, 23.0, 24.8 | 20.1, 19.3, 20.8 | 16% |

## Threads

Wall ms a slot of `benchmark standard 600 THREADS` on an idle 32-core machine, three runs each.

| Change | Partitions | Before | After |
|---|---|---|---|
| The exchange prefetches mailboxes and events in passes | 16 | 5.94, 5.33, 4.92 | 4.86, 4.83, 4.52 |
| | 31 | 5.99, 5.94, 5.61 | 4.89, 4.88, 5.18 |
| No prefetching of nodes in a small partition, against the first change | 16 | 4.86, 4.83, 4.52 | 4.36, 4.44, 4.01 |
| | 8 | 4.77, 4.90, 4.76 | 4.50, 4.45, 4.30 |
| No clusters unless they double the lookahead, against the first change | 16 | 4.86, 4.83, 4.52 | 3.93, 3.95, 3.81 |

## What failed

- We expected most of the regression to be the larger event. It was 2%.
- **Prefetching a sender's connections** before a chunk's handler: 20.6, 19.9, 21.5 against 20.5, 19.9, 21.5. Not kept.
- **Fat LTO with one code generation unit** gained 1%, for a build of three minutes instead of one. Not kept.
- **Huge pages** (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) gained 4%. glibc reads that setting only from the environment. Not kept.
- **More partitions**, without clusters and prefetching: 24 took 4.10, 4.03, 3.91 ms and 31 took 4.79, 4.47, 4.20. The default stays 16.
- **Clusters of 64** at 16 partitions: 4.18, 4.04, 4.37, which is better than 32 and worse than none.

## Not built

- Partitions without a common barrier, with a lookahead for each pair. Messages to or from home links take at least 1.1 ms, so
  partitions of such nodes could run ahead and absorb the imbalance. Skipping idle time would then need a count of messages in flight.
- Smaller nodes. A `Validator` has 1,512 bytes, all of which are prefetched for most events other than chunks.
