# Virtual engine: a window for each node

Targets: 0.7 times the one-thread time of 0.3.0 (f8c1ad2), and the 50,000 standard slots in 90 s on 32 cores. **Both were missed**
([the runs](speed-0.5.0.md#virtual-engine)): the changes below gain 8%, which only offsets what 0.4.0 added.
None altered the digest of `standard`, or of 9 built-in scenarios with 100
validators on both network profiles and on 1 or 4 threads.

## Profile

Fewer flushes and observations removed events, and a timer for the demand of observations added 1,000: a slot has 37,700 instead of 39,400.
Before the changes below, one thread was 4% slower than 0.3.0. The checker takes about 0.8 ms a slot, and no function of the snapshots, traces or
economics has 0.5% of the samples.

| Part | Share of the samples |
|---|---|
| Carrying out outputs, with latency and jitter | 13% |
| Prefetching | 14% |
| The event loop and the queue | 13% |
| TCP and the uplink's calendar | 11% |
| Handlers, disks, the allocator and the checker | 49%, of which no function has 4% |

Cachegrind counts 75 million instructions a slot in the first 25 slots, after the changes, or 2,200 an event. Even at three instructions a
cycle and 3.5 GHz that is 7 ms, so the goal of half needs fewer instructions, not only fewer cache misses. The earlier estimate of 50 ns
an event was far too low.

## One thread, each change against the one before

CPU ms a slot of `benchmark standard 100 1`, with the binaries started at once on one core, on three cores of a machine at a load above
100. Figures compare only within a row.

| Change | Before | After | Gain |
|---|---|---|---|
| A node handles its events of one window together (`queue.rs`) | 19.2, 19.2, 14.9 | 17.7, 17.9, 13.8 | 7% |
| The calendar is scanned in blocks, and a reservation reuses the index found before it | 15.1, 18.0, 13.9 | 14.9, 18.1, 13.7 | 1% |
| A lone `Work` output skips the output loop, sent messages are not dropped, and fewer lines are prefetched (measured together) | 14.9, 18.1, 13.7 | 14.4, 17.7, 13.3 | 3% |
| All three | 14.8, 18.5, 16.6 | 13.6, 17.2, 15.3 | 8% |

Two earlier entries rejected handling events node by node, because a common window of 0.3 ms holds few events of one node. But each node
can have its own window: 0.26 ms in a data centre of a small region, and up to 2.1 ms on a home link.

## What failed

- **Prefetching for only the first event of a visit**, and less for proofs and for the demand timer: 13.7, 17.3, 15.5 against 13.6, 17.2, 15.3.
- **No prefetching** for gossip cost 5%, and none at all 37%. Batches of 2 or 8 visits equalled batches of 4.
- **Huge pages** gained 2%, and a larger thread cache of glibc's allocator nothing.
- On an otherwise idle but noisy machine, where the default build took 18.3, 13.9 and 13.2 ms, **fat LTO** took 14.7, 13.3 and 19.5.
  **Profile-guided optimization** took 12.7, 16.1 and 11.6, which is perhaps a tenth less. Its profile must match the compiler and the
  source, so it is not part of the build.

## Threads

Counting an event or a send as one unit, the first 30 slots have 58,500 each. The times are wall ms a slot of `benchmark standard 500 THREADS`
on that noisy machine, where 0.3.0 took 4.9, 5.9 and 4.9.

| Partitions | Cluster size limit | Rounds a slot | Critical path | Time |
|---|---|---|---|---|
| 16 (default) | 1 | 560 | 11,100 | 5.6, 5.2, 5.5 |
| 24 | 1 | 560 | 9,800 | 6.4, 5.9, 5.1 |
| 16 | 70 | 214 | 17,400 | 5.7, 6.4, 6.9 |
| 8 | 70 | 214 | 21,300 | 5.9, 6.8, 7.8 |

The windows gained nothing here. In a profile of the default, the workers waited for each other in 80% of the samples. The critical path is 19% of
the work, which at 11 ms a slot is 2.1 ms: the target of 1.8 ms is out of reach of this design even with a free exchange. Half of the rounds
have at most three units in their busiest partition.
