# Virtual engine: CPU time, memory and CUBIC in 0.6.0

The targets were 0.75 times the one-thread CPU time of 0.5.0 (1c8ea52a), flat memory over the slots, and `cubic` at 1.2 times the time of `reno`.
No change below altered a digest. We compared those of `standard` under `reno` at 100 to 300 slots, under `cubic` at 50 and 200, and under `bbr` at 60.

## The starting point

We had believed that one thread took 1.18 times as long as in 0.5.0. [That figure](guided-schedule.md#against-050-on-an-idle-machine) is from a run on many threads.
On one thread, 150 slots took 3.86 and 3.17 s against 3.88 and 3.17 s, so the two were equal.

A slot has 37,800 events and [about 75 million instructions](virtual-engine-windows.md#profile), which is 7 ms at three instructions a cycle. It took 14 to 19 ms, and up to 35 ms
while other programs used the memory system. The rest is therefore mostly waiting for memory. A profile by source line agreed: its hottest lines were first loads and prefetches,
led by the load of a message counter with 3.6%. So there was no single cause to remove.

## One thread, each change against the one before

`benchmark standard 300 1`, with the binaries started at once on one core, in two runs. The machine had a load average above 300, which favours changes that avoid misses.

| Change | CPU ms a slot | Gain |
|---|---|---|
| None | 35.4, 35.9 | |
| mimalloc, on transparent huge pages | 30.0, 30.0 | 16% |
| A sender's counters have four bits each and are inline, instead of 512 bytes on the heap | 29.2, 29.1 | 2.7% |
| A node that forwarded the previous payload has its connections prefetched | 28.9, 29.0 | 0.9% |
| Sends to validators skip the pacing rules under `segmented` gossip | 28.8, 28.6 | 0.8% |
| Prefetches for a payload's completion, a deadline and the traffic counts, and a shortcut in the block tree (together; another comparison, of 150 slots) | 23.9, 24.4 to 23.7, 24.2 | 0.9% |

The allocator's gain depends on the load and on the run's length. At 100 to 120 slots it was 4 to 6%. Clearing the huge pages takes 2% of a run of 150 slots.
All changes together gave 0.83 and 0.84 times the CPU time at 200 slots, and 0.88 and 0.90 at 150.

## The allocator

Earlier entries rejected mimalloc (up to 8%) and huge pages (2 to 4%) one at a time, because the live nodes share the executable. Together they are worth more.
These are four runs of 150 slots, with the libraries chosen through the environment.

| Option | CPU time against glibc | Result |
|---|---|---|
| glibc with `glibc.malloc.hugetlb=1` | 0.93 to 0.95 | glibc reads it only from the environment, so the command would have to execute itself again. |
| mimalloc 2.0 on small pages | 0.98 to 0.99 | Too little |
| mimalloc 2.0 on huge pages | 0.88 to 0.91 | We use the crate of version 3, which was 4% slower than this at 100 slots. We did not find out why. |
| mimalloc in every process | Not measured | A live node tunes and trims glibc's heap, and a thousand nodes cannot each have huge pages. |
| **An allocator that switches to mimalloc when a command selects the virtual engine** | | Chosen. Finding a block's owner takes 0.2% of the samples. |

The costs are more memory (8 to 12 MB in a small run, and about 35 MB with 1,000 validators) and about 80 lines with `unsafe`. The live engine's guiding run, `fuzz` and the tests of the library keep glibc, and get only the other 5%.
mimalloc's C code failed in the cross build for macOS, which has no transparent huge pages, so it is built only on Linux.

## Not built

- **Profile-guided optimization** gains 11 to 15%, and is the only known step of that size. Its profile must match the compiler and the source.
- **One code generation unit** [gained 1%](virtual-engine-speed.md#what-failed) earlier, and lengthens the release build. We did not measure it again.
- **A smaller `Validator`.** Prefetching still takes about a tenth of the time, and loads all of its 1.5 kB for most events.

## Memory

[The earlier entry](virtual-engine-size.md#memory-over-the-slots) did not know what causes the peak after the last slot. Massif showed it for 10,000 slots of 7 validators.

| Part | Bytes a slot | Change |
|---|---|---|
| The report's columns, with a JSON value for each cell | 3,300 | They are text now. `slotsim report` of 32,000 slots takes 63 MB instead of 125. |
| The report's rows | 900, and the spare capacity of their vector | None |
| The checker's chain, and its encoding for checkpoints | 350 and 150 | None. Audits and late records read any earlier slot. |

The peak of the whole run then stayed at 131 MB, because mimalloc keeps freed blocks for a second. With `MIMALLOC_PURGE_DELAY=0` it was 75 MB, so a run now sets that option before its report.
**Flat memory is missed.** It needs the checker's chain in a file, and a report that streams its rows.

## CUBIC

Three lines had 13% of the samples: the two lookups of a socket in its hash table, and the load of its first message from a queue on the heap.
The prefetcher also took each `UplinkTurn` for a flush, because both have the input `Flushed`, and loaded the whole validator and its disk for it.

Sockets are now in a vector that the heap indexes, with the first message inline. A turn replaces the heap's root, and prefetches only the sockets.
Measured together over 50 slots, that took 48.3 and 41.5 ms a slot to 40.6 and 35.3, a gain of 15%. Before all changes of this entry they were 57.4 and 54.6.

With both algorithms sharing one core for 200 slots, `cubic` took 1.32 and 1.36 times as long as `reno`, against 1.46 and 1.57 before. That method favours the slower run,
which ends alone, and so is not comparable with the earlier 2.7. **The target is missed, and `reno` stays the default.**

The earlier entry expected lazy flights to remove most of CUBIC's events. They would not: it has 20,000 more events a slot, and about 15,000 of those remain
if each chunk needs one for its last flight. They would also reorder simultaneous events under `bbr`. We did not build them.

## On an idle machine

`slotsim run standard --engine virtual --threads 1` at b576393d, with its checkpoints and its output on tmpfs. These figures decide the targets.

| Run | 1c8ea52a | b576393d | Result |
|---|---|---|---|
| 1,000 slots, CPU s, alternating | 15.13, 13.17, 14.40 | 12.46, 13.66, 13.17 | **0.91 times, against a target of 0.75.** The ranges overlap. |
| Their peak memory | 51 MB | 101 to 107 MB | Checkpoints had already raised it to about 68 MB in 400 slots. The rest is probably the allocator's. |
| 300 slots, CPU s, `reno` and `cubic` | | 4.37, 4.09, 7.76 and 5.48, 5.28, 6.42 | **1.25 times, against 1.2.** The third pair shows how noisy the machine was. |
| Peak memory with 7 validators and 3 builders at 2,000 and 32,000 slots, one run | 23 and 135 MB | 33 and 93 MB | 2.0 kB a slot instead of 3.7, **and not flat** |
| CPU s of those two runs | 0.92 and 9.7 | 0.75 and 11.1 | The long one is slower than in 0.5.0. |

The loaded machine had overstated the gain by about half, as we suspected for changes that avoid cache misses.
