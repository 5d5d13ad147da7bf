# The first attempt at the full live run

**It reached slot 32,310 of 50,000, and I interrupted it for lack of time.** No failure of the product stopped it.

## Method

`slotsim run standard --clock fast --set protocol.custody_retention_slots=1000` of 40188894, on 32 cores with IFMA and 125 GB, under `slotsim-history record --clients 20`.
Builds, tests and studies shared the machine from slot 2,000 on. There was no rehearsal of 5,000 slots.

## Results

- All 32,310 rows equal those of a virtual run of 008ecf2b in 58 of 63 columns. The others are the id, the two roots, `prover_cpu_ms` and the wall time to save.
- The run is undisturbed, and has no schedule mismatch. Neither it nor `check` found a violation, and both exit with 3 because it is incomplete. `check` took 27 s.
- The clients' 970,888 operations have no violation. They have no final audit.

| SIGKILL of | Slot | Wall seconds lost |
|---|---|---|
| 1 node | 2,021 and 20,009 | 9 and 19 |
| 10 nodes | 6,011 | 20 |
| The coordinator, followed by `resume` | 12,005 | 25 |
| 100 nodes | 31,034 | 8 |

| Figure | Target | Measured |
|---|---|---|
| Disk | 30 GB | 15.7 GB at slot 31,500. It grew by 0.3 GB in 1,000 slots, which extrapolates to 22 GB. |
| Anonymous and shared memory of all processes | 6 GB, flat | **Missed.** 4.8 GB at slot 1,000, 8.4 at 11,000, 5.0 after `resume`, 8.1 at 21,000 and 8.9 at 31,000 |
| Wall time a slot | Flat | 113 to 124 ms while the machine was otherwise idle, up to slot 2,000. Later 170 ms alone, and about 220 beside other jobs. |
| Core-seconds a slot | Flat | 2.4 to 2.9 up to slot 6,500, and 3.2 to 3.8 from then to the end |

At the peak the validators had 3.9 GB, the builders 2.5 and the agent 1.8. `resume` restores the same state in about half of that, so I suspect the allocator's fragmentation, but did not confirm it.

The step in CPU time is probably the machine's. A fixed job, 200 seeds of `slotsim fuzz`, took 52 core-seconds before it and 69 after it, which is the same factor.

## Why it did not finish

At its first rate the run needed 94 minutes of the 175 that there were. These took the rest:

- For 13 minutes other jobs halved its speed. A higher priority did not prevent that, because a slot is a chain of wake-ups. An idle CPU group for the other jobs helped.
- That group's writers then held up the run's in the kernel's write-back throttle, which nearly stopped it for two minutes.
- The machine became a third slower.
- I stopped it with SIGTSTP for 38 minutes, so that two runs of `.ci/run` had the machine. It continued without a replay each time.
