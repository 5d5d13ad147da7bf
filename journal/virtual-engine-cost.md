# Virtual engine: what an event costs

Targets: 0.7 times the one-thread time of 0.3.0 (f8c1ad2), and the 50,000 standard slots in 90 s on 32 cores. **Both were missed again.**
One thread takes 0.89 times as long, or 0.81 times with profile-guided optimization (PGO), and 16 partitions take 1.07 times as long
([the runs](../docs/reference/performance.md#virtual-engine)). No change altered a digest.

## Roofline

A slot has 38,900 events: 16,900 chunk arrivals, 6,500 second events of chunks that met a busy downlink, 3,300 timers, 2,400 proofs, 2,100
flushes, 2,000 attestations, and about 1,000 each of shards, blocks and both certificates. They took 20,000 visits.

The machine has no performance counters. For one of the first slots, Cachegrind counted 96 million instructions, 600,000 misses of a 1 MB cache
and 970,000 misses of the instruction cache. Those are now 90 million, 480,000 and 1,000,000. About 12 million of the instructions are TCP, 16 million
carry out outputs, 15 million are the event loop, its queue and its prefetching, and 31 million are handlers.

Microbenchmarks gave 3.35 GHz, 9 ns for a mispredicted branch, 6.5 ns for an atomic increment, and 4.6 ns for a load that cannot be forwarded from a
store. A random load took 15 ns within 1 MB, 19 to 150 ns within 4 MB, and 150 to 190 ns within 16 MB, so other tenants leave little of the L3 cache.
At four instructions a cycle, 90 million take 6.7 ms. We measure 11 ms, or 2.4 a cycle.

With 100 validators everything fits in the L2 cache, and an event still costs 0.9 times as much as with 1,000. **A smaller working set
can therefore gain at most another tenth.**

## Method

The binaries of a comparison ran `benchmark standard 100 1` under `reno` on one core, in turns of 40 ms (SIGSTOP and SIGCONT), on a machine at a load
of 20 to 130. Each figure is the median ratio of CPU times on eight cores, with its range. Differences below 2% are noise.

## Changes, each against the one before

| Change | Ratio |
|---|---|
| Windows of twice a node's lookahead (`window.rs`); events of 32 bytes that share equal messages (`pool.rs`); one loop for the copies of a message (`router.rs`). Measured together. | 0.99 (0.96 to 1.01) |
| An obsolete gossip timer skips `advance`; a batch is aggregated without a copy; `Bitmap::subtract` works on words | 0.98 (0.97 to 0.99) |
| A visit prefetches only the `StateParts` of its events, and a constant length of each buffer | 0.92 |
| A commit and `get_path` allocate nothing; a small tree is searched linearly | 0.97 |
| PGO (`scripts/build_pgo.sh`) | 0.86, and 0.91 on an otherwise idle machine |

The first row removed 7% of the instructions and 15% of the cache misses, and gained no time on `standard`. We kept it because the third row builds on
its visits, and because it replaces the clustering of nearby nodes and a second timing wheel.

It also made `sampling` 27% slower and `whole` gossip 17% slower, which we noticed late because we timed only `standard`. Events were aligned to 32 bytes,
which put each allocation of the fair queue on glibc's slow path. Unshared messages were scattered over the pool, and prefetching those of a whole bucket at
once did not hide their misses. With both fixed, and with control messages shared too, the ratios to the time before all changes are 0.86 for `sampling`, 0.97 for
`whole`, 0.84 for `announced` and 0.89 for `standard` (four cores each).

Larger buckets raised the peak memory of 30,000 validators from 610 to 800 MB, because every reused allocation of the wheel grew to the largest size. Freeing
the large ones lowers it to 390 MB, and costs no time at 10,000 validators.

## What failed

| Attempt | Ratio |
|---|---|
| Sorting a bucket's visits by their `StateParts`, so that branches repeat | 1.01 |
| Fewer instructions in the output loop, the dispatch of chunks, the search for proof relays and the check of hints (together) | 1.00 (0.98 to 1.01) |
| A binary search of the uplink's calendar in place of the scan in blocks. Kept, because it is shorter. | 0.99 |
| Prefetching in batches of one visit | 1.00 |
| Prefetching a validator's fields twice | 0.99 |
| Prefetching into L2 only | 1.05 |
| Loads in place of prefetches, because some prefetched fields still missed the cache | 1.10 |
| Huge pages | 1.01 |
| mimalloc. Not kept, because the same binary runs as 1,000 live nodes. | 0.98 (0.97 to 1.00) |
| One code generation unit | 0.99 |
| That with fat LTO. Not kept, because the build took 150 s instead of 67 s. | 0.96 |

- Comparing the bytes of two modelled chunks took 17% of all samples. They are empty, but glibc's AVX-512 `memcmp` is very slow on their pointer.
- We guessed in turn that cache misses, instructions and branches were the limit. Only the cache misses paid. We do not know why fewer
  instructions gained nothing; a machine with performance counters should come before another attempt.
- PGO cut the misses of the instruction cache to a sixth, and the instructions by an eighth. It is a script and not the default, because its profile must match the compiler and the source.

## Threads

Wall ms a slot of `benchmark standard 600 THREADS` on an otherwise idle 32-core machine, after the first two changes. 0.3.0 took 3.8, 4.5 and 4.1.

| Partitions | Time | With window lengths rounded to powers of two |
|---|---|---|
| 8 | 3.9, 4.9, 5.1 | |
| 16 (default) | 4.3, 4.6, 4.1 | 3.9, 4.7, 4.2 |
| 24 | 4.0, 5.0, 4.7 | 4.3, 4.4, 4.5 |
| 31 | 4.7, 7.1, 5.1 | |

A slot has 511 rounds instead of 560, and the workers still wait for each other in three quarters of the samples. Timed on one thread, the busiest of 16
partitions in each round adds up to 17% of the work, which is at least 1.9 ms. Half of the rounds take under 3 us there. Only 130 nodes, in the data centres of
regions with short distances, need rounds of 0.3 ms; the others allow 1.4 ms or more.

## Not built

- Partitions by region, with a barrier for each region and a common one every 3 ms. Regions are busy at different times, so we expect the imbalance to take much of the gain.
- An output for several recipients. It would save about 4% of the instructions, but some 20 files of faults and tracing inspect `Output::Send`.
