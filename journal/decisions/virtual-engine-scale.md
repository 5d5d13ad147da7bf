# Virtual engine: 10,000 validators and long runs

Target: 10,000 validators cost at most 15 times as much as 1,000. They have 9.7 times the events, and cost 23 to 27 times
as much on one thread of a quiet machine.

## How it was measured

The 32-core AMD EPYC virtual machine (1 MB of L2 a core, 32 MB of L3, no performance counters) ran at load averages of 75
to 1,000 throughout. Consecutive runs of one binary differed by up to 1.8 times, and simultaneous runs on different cores
by as much, which made a 5% gain look like a 15% loss. What worked: start the binaries to compare at once, pinned to
**one** core, and compare their CPU times. Ratios then repeat within about 2%, although each absolute figure is two to
three times that of a quiet machine.

## Cause

`perf annotate` put most samples on the first load from a node's heap buffers. Once those were prefetched, the samples
moved to the prefetch instructions themselves, which suggests that they wait for the TLB. An event touched up to ten
pages: its entry, the machine, the node, and buffers that had been allocated at different times. Work in proportion to
the validator count (signer sets) was only 3 to 5%.

## Changes, each against the one before

CPU ms a slot of `benchmark standard SLOTS 1`, on three cores; 8 or 12 slots at 10,000 validators, 80 or 100 at 1,000.
Figures compare only within a row. No change altered the digest.

| Change | 10,000 before | 10,000 after | Gain | Gain at 1,000 |
|---|---|---|---|---|
| Three prefetch stages, with `Node::prefetch_state`; other gossip modes boxed | 328, 270, 340 | 219, 196, 263 | 28% | 23% |
| Link table indexed by region and class; 4-byte locations | 219, 196, 263 | 196, 180, 243 | 9% | 2% |
| Buffers and disk allocated with the node; `Machine` in three cache lines | 196, 180, 243 | 192, 178, 242 | 1% (within noise) | 2% |
| Events that are due together share a page (`slab.rs`) | 192, 178, 242 | 189, 175, 239 | 2% | 2% |
| Long buckets sorted by distribution; two allocations fewer per flush (measured together, and across a protocol fix) | 189, 175, 239 | 164, 155, 222 | 10% | 8% |
| Prefetches in batches of 8 events, so that page walks overlap | 236, 264, 217 | 224, 250, 203 | 6% | -2% |
| `Bitmap` keeps its member count | 210, 167, 152 | 200, 157, 145 | 5% | 1% |
| The next cache line of a queue bucket is prefetched | 200, 157, 145 | 187, 147, 135 | 6% | not measured |
| The recipient's link and location are prefetched | 145, 132, 213 | 140, 128, 205 | 3% | 0% |

Two changes affect only runs with threads, and were not timed alone. Placement built a spanning tree of all nodes, which
was 0.5 s in a profile at 10,000 validators; it now starts with the nodes that can have low latencies. A partition
recognizes another's copy of a certificate by its address, where it compared 1,250 bytes for every message.

## What failed

- **Huge pages** (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`): 190, 149, 158 against 195, 146, 154. We expected the largest gain
  here. The guest did get huge pages. Our guess is that the host backs it with 4 KiB pages, so bare metal may differ.
- **Prefetching only the chain and the relay for a completed flush**, in place of the whole validator: 139, 128, 203
  against 140, 128, 205. Not kept.
- **Batches of 16 events**: 175, 130, 143, and **fine buckets of 66 us**: 176, 130, 142, both against 176, 131, 142. The
  wider buckets gained 3% at 1,000 validators. Neither was kept.
- We expected much more from allocating buffers with the node and from the paged slab. The samples left the targeted
  instructions, but the total barely fell.
- **Handling a window node by node** was not built. At 10,000 validators the safe window of about 0.4 ms holds on the order
  of 1,000 events, so few nodes have two.

## Result

The rows multiply to 0.47 of the time at 10,000 validators. At 1,000, first against last version: 13.4, 12.9, 17.5
against 10.2, 9.7, 12.1. The machine was never quiet, so the target is not shown to be met:

- One thread, 1,000, 10,000 and again 1,000 validators in turn on one core: ratios of 9.2, 11.1, 11.1, 13.1, 13.8, 14.1,
  15.2, 15.3 and 15.4. Load probably hurts 1,000 validators more, because they would otherwise fit in L3. Applying the
  two gains to the quiet ratio of 23 to 27 extrapolates to 15 to 17.
- Default threads, wall ms a slot, while other programs used a third of the cores or more: 78 against 7.2, 71 against 4.6,
  47 against 4.0, and 45 against 8.2. Those are ratios of 10.8, 15.4, 11.8 and 5.4. A shorter run under the profiler gave
  66 against 3.8, or 17.6, and half of its samples were threads that waited for the others.
- With the guest 77 to 90% idle, the first version still took 17 to 23 ms a slot at 1,000 validators, where it had taken 5
  to 6, so its host was probably busy. The last version alternated with it at 9.6 to 14.4. One thread: 125 against 15.0,
  129 against 10.0, and 143 against 7.8, or ratios of 8.4, 12.9 and 18.3. Default threads: 25.3 against 4.3, or 5.8.

What is left is one or two TLB misses an event on the node itself, whose state and disk take about 5 kB.

## Long runs

`cargo run --release -p slotsim-virtual --example endurance -- SCENARIO`, with the files in
`crates/virtual/examples/scenarios`. `crates/virtual/tests/endurance.rs` has scaled-down versions.

| Run | Result |
|---|---|
| `standard`, 10,000 slots | 9.6 to 14.2 CPU ms a slot without a trend; 21 MB at slot 1,000 and 39 MB at slot 10,000 |
| 100 validators, 50,000 slots | 1.2 to 1.8 CPU ms a slot without a trend; 7.7 MB more in each 5,000 slots |
| Three of those restart with empty disks after slot 49,900 | 49,899 records in 9.3, 9.3 and 11.2 s of simulated time |
| 667/333 for 2,000 slots | The majority keeps saving. 22 to 26 MB during the partition; 129 MB at the peak after healing |
| 666/334 for 2,000 slots | Nothing is saved; saving resumes in the first slot after healing. 26 to 28 MB; 79 MB at the peak after healing |

Memory grows by a constant 1.5 to 2 kB a slot. That is the chain, which the simulated disks must keep and share, and the
checker's record of about 220 bytes. Shrinking the record would save at most 11 MB in the standard run, so we left it.

The peak after healing is transient and in proportion to the slots missed times the nodes that missed them: every node
reports thousands of records within one frame of the checker.

## Resume and kept disks

`resume` used to restart in the run's own directory and compare afterwards, so a mismatch or a second interrupt destroyed
the rows. It now replays into a subdirectory. `disk = "keep"` used to keep a seeded prefix of the unsynced writes. A killed
process loses nothing from the page cache, so it now keeps all of them, as on the live engine. No mode tears the writes.
