# Where the time goes in 0.7.0

These are single runs of a release build on one otherwise idle machine with 32 cores (Xeon at 2.8 GHz, with AVX-512 IFMA). No speed work was done, and no cluster was used.

```sh
slotsim run standard --engine virtual            # the full size: 1,000 validators, 40 builders, 50,000 slots
slotsim run standard --slots 300 --clock fast    # live; all 50,000 slots would take about two hours
```

A sampler read `/proc/stat` and each thread's or process's CPU time and wait channel: every 0.5 s for the virtual run, and every 2 s for the live one. On one machine, the "machines" of the table are
the threads of the virtual run and the node processes of the live run. The shares are those of all 32 cores. Sending is part of the kernel's share, and was not measured apart.

The limit is the measured CPU time divided by 32. It is the least time for the work that the program does today, and says nothing on how much of that work is necessary.

| Run and phase | Time | Limit | Half, 90% and all had finished at | Computing | Kernel | Disk wait | Idle | Why the last were last |
|---|---|---|---|---|---|---|---|---|
| **Virtual** | **129 s** | **116 s** | | 89% | 0.5% | 0% | 10% | |
| Pilot runs and the start of the segments | 15 s | 10 s | 8.6, 11.7 and 12.7 s | 68% | 0.4% | 0.1% | 32% | More work: the 32 threads used 2.5 to 11.5 CPU seconds each. |
| 389 segments | 108 s | 106 s | 121.2, 122.2 and 122.7 s | 98% | 0.5% | 0% | 2% | They took the last segments. Each thread used 102 to 108 CPU seconds. |
| Tables and report | 6 s | 0.3 s | 128.8 s | 4% | 0.4% | 0% | 96% | About one core works. |
| **Live, 300 slots** | **46 s** | **32 s** | | 58% | 11% | 3% | 28% | |
| Start of 1,040 processes | 2.7 s | 1.3 s | All listened at 2.7 s; the sampler is too coarse for the others. | 22% | 11% | 5% | 62% | Not measured |
| Slots | 41 s | 30 s | Together, because they share one clock | 62% | 11% | 2% | 25% | Each step waits for its slowest node. The median node used 0.7 CPU seconds, and the busiest 28.8. |
| Final audit and report | 2 to 4 s | 1 s | 46 s | 32% | 17% | 17% | 35% | Not measured |

The shares of the first virtual phase are those up to its 90%, and those of the live start cover 4 s. In 94% of the samples a live node was waiting in `poll`, and in 3% it was running or runnable.
A live node's save of a slot took 149 ms of wall time at the median, and 233 ms at the 99th percentile.

Both runs are within twice this limit. The virtual engine is busy, so only less work for each slot would speed it up. The live engine leaves a quarter of the cores idle while it waits for single nodes.

Both runs exited with 0, and the live one has the `model_digest` of a virtual run of 300 slots.
