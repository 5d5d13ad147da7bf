# Virtual engine: design and speed

Target: the standard run (50,000 slots) in 10 minutes on 32 cores, goal 2 minutes (2.4 ms a slot).

All timings are from a 32-core AMD EPYC virtual machine that other builds and live clusters were using, at load averages
of 60 to 1,100. One binary took between 4.7 and 16 ms a slot on one thread depending on that load, so only alternating
runs can be compared, and differences below about 15% are noise. The command is
`benchmark standard SLOTS THREADS` (`crates/virtual/examples/benchmark.rs`). No change below altered the digest.

## Roofline

A standard slot has about 45,000 events (72,000 with 2 MB payloads, 400,000 at 10,000 validators). An event needs its
128-byte entry written and read, a queue insertion and removal, and a few lines of its node. The estimate, with all of
that in the cache, is 50 ns: 2.2 ms a slot on one thread. Measured in a quiet moment: 4.7 to 6 ms, or 115 to 145 ns an
event, of which the engine takes about half and the handlers the rest. The checker is under 3%.

With threads, the bound is the sum over windows of the busiest partition's events. Counted with clusters of up to a
whole partition:

| Partitions | Lookahead | Windows a slot | Events on the critical path, of about 46,000 |
|---|---|---|---|
| 2 | 4.4 ms | 52 | 33,000 |
| 4 | 1.3 ms | 145 | 19,300 |
| 8 | 1.3 ms | 147 | 12,000 |
| 16 | 1.1 ms | 160 | 6,600 |
| 31 | 0.45 ms | 333 | 4,200 |

We expected 400 to 600 windows a slot and barriers to dominate. That was wrong: a slot's events come in a few bursts,
idle time is skipped, and what limits the speed-up is imbalance inside a window and cache misses on messages from other
cores.

## Design decisions

- **One time-ordered queue per partition, not per-node inboxes.** A 1 ms window holds far fewer events than there are
  nodes, so handling it node by node would give almost no locality. This was reasoned, not built.
- **Work is a timestamp, not an event.** A handler runs when its input arrives, with `now` set to when the core becomes
  free. The cost is that a crash must be known in advance (`crash_time`) to cut off later outputs. The schedule is static,
  so it is.
- **Ties** are broken by a hash of the creating node's seeded event counter, which no partitioning affects.
- **The checker audits images.** It runs up to four slots behind on its own thread, so reading the live disks would depend
  on thread timing. Each partition instead copies every disk at the end of a slot: a chain length, a copy-on-write set of
  differences and two working shards.
- **Disks store differences** from their partition's chain. A forked disk keeps its own blocks, so sharing cannot hide a
  fork. The full standard run peaks at 214 MB.
- **Resume replays** from the seed. A checkpoint would need every node type to be serializable, to save a few minutes.

## Changes, each against the one before

Three alternating runs each, ms a slot.

| Change | Threads | Before | After |
|---|---|---|---|
| Events stored as the `Input` that the handler takes, outputs read in place, next events prefetched (measured together) | 1 | 19.0, 17.2, 13.8 | 16.9, 11.0, 9.8 |
| No fault wrapper around honest validators | 1 | 18.6, 17.2, 16.2 | 14.8, 15.2, 13.6 |
| Queue buckets reused last in, first out; keys compared as one `i128` | 1 | 14.8, 15.2, 13.6 | 14.3, 12.7, 15.4 (no measurable gain) |
| Each partition copies blocks, certificates and proofs (`replicas.rs`) | 9 | 3.39, 3.35, 3.87 | 2.73, 2.60, 3.62 |

The first change came from `perf annotate`: a quarter of `run_until` was cache misses on the event and the machine, and
much of the rest was loads that stalled on the stores of an enum being repacked.

Cluster size limit, as a share of a partition, at 17 threads: whole 4.1, 3.2, 4.4; 1/2 3.5, 3.4, 3.2; 1/4 3.2, 3.2, 2.8;
1/8 3.4, 3.4, 3.0. At 9 threads: 1/2 4.2, 3.7, 3.6; 1/4 3.8, 3.7, 3.9; 1/8 4.2, 4.1, 4.3; no clusters 3.8, 3.8, 3.7. The
optimum is flat. We chose 1/2, which keeps a lookahead above 1 ms for up to 8 partitions.

## What failed

- **Epochs of a fixed slot count.** The first thread governor reconsidered the thread count after about 0.5 s worth of
  slots. When other programs took the cores midway, every window waited for a scheduler time slice, and runs averaged 130
  to 200 ms a slot. Now any worker ends the epoch within 60 ms. The worst average seen since is 23 ms a slot, at a load
  above 100; one thread would probably have been faster there.
- **mimalloc.** One thread, quiet: 4.7 against 5.1 ms; at 10,000 validators 137 against 136 ms; 9 threads, busy: 6.6, 5.7,
  2.1 against 5.4, 5.4, 3.6. That is too little to change the allocator of a binary that also runs as 1,000 live nodes.
- **Prefetching further ahead** (5 events for the machine, 2 for the node). At 10,000 validators 159 and 160 ms against
  173 and 158; at 1,000 no gain. Prefetching only 128 bytes of the node instead of 1,024 cost 15% at 10,000 validators
  and gained about as much at 1,000.

## Result and what is left

The full standard run, checks and files included, took 248 s with 16 partitions while the machine was shared. Its first
16,800 slots, during which the machine was nearly idle, took 1.8 ms each, which extrapolates to 90 s.

At this point 10,000 validators cost 23 to 27 times as much as 1,000 on one thread (136 to 140 ms a slot against 5.1 to
6.0). [virtual-engine-scale.md](virtual-engine-scale.md) continues from there.
