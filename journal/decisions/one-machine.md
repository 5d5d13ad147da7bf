# The live engine on one machine

## The problem

With 0.3.0, a slot of `standard --clock fast` took 510 to 540 ms and 9.3 core-seconds on 32 virtual cores without IFMA. The target was half of
that time, and the goal 0.35 times. The new [switch](switch.md) alone gave 484 ms and 9.2 core-seconds.

## Method

Each series ran on a fresh, idle virtual machine with 32 AMD EPYC cores. None of them had IFMA. Temporary environment variables selected the
options in one binary. **A row of a series is one run** of 20 to 40 slots, so differences below about 5% prove nothing. Three equal runs of one
series took 344, 320 and 301 ms, and the first run on a machine was the slowest. Rows of different series cannot be compared, because
[fewer flushes](flushes.md) and [verification hints](verification-hints.md) arrived between them. Every run in the tables exited with 0.

## What each change gained

| Series | Option | Wall ms a slot | Core-seconds: nodes, supervisor | Grants a slot | Kept |
|---|---|---|---|---|---|
| 1 | 0.3.0 | 542 | 9.17, 0.34 | | |
| 1 | The switch | 484 | 8.02, 1.19 | 16,000 | |
| 1 | A node forwards a chunk by naming the switch's copy | 483 | 8.03, 1.15 | 16,200 | Yes |
| 1 | That, without `fdatasync`: the base of the next five rows | 394 | 7.21, 1.03 | 15,500 | No |
| 1 | `sendfile` of forwarded chunks from memory files | 361 | 6.75, 0.80 | 15,400 | Yes |
| 1 | The node that holds the clock runs first, 12 steps a tolerance instead of 2, 48 running nodes instead of 128 | 360 | 6.95, 0.93 | 12,900 | Yes, with 64 |
| 1 | 512 running nodes | 414 | 7.31, 1.10 | 18,200 | No |
| 1 | 24 workers instead of 8 | 407 | 7.12, 1.42 | 15,700 | No |
| 1 | Huge pages for the heap (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) | 383 | 7.12, 0.96 | 15,500 | No |
| 2 | The kept changes with 48 running nodes; the machine's first run | 352 | 5.69, 0.81 | 11,300 | |
| 2 | Each node is bound to 4 cores, with 96 running nodes | 346 | 5.40, 0.82 | 12,900 | No |
| 2 | Each node is bound to 8 cores, with 64 | 300 | 5.08, 0.72 | 11,600 | No |
| 2 | The switch binds a node to the least busy core for each grant, with 64 | 324 | 5.26, 0.78 | 11,600 | No |
| 2 | A worker on each core hands that core to one node at a time | 342 | 5.35, 1.31 | 11,100 | No |
| 2 | The same with two nodes at a time | 370 | 5.55, 1.42 | 11,800 | No |
| 2 | The same, but only the workers are bound | 357 | 5.52, 1.36 | 11,700 | No |
| 3 | The kept changes, sorted queues as inboxes, and a prover thread for each 5 ms instead of 20 | 344, 320, 301 | 5.24 to 5.70, 0.74 | 10,300 | Yes |
| 3 | Each node is bound to 8 cores | 305 | 5.29, 0.74 | 10,600 | No |
| 3 | Huge pages | 289 | 5.12, 0.68 | 10,000 | No |
| 3 | No address randomization (`setarch -R`), so that nodes share branch history | 292 | 5.13, 0.71 | 10,300 | No |
| 3 | Those three | 293 | 4.99, 0.71 | 10,500 | No |
| 3 | 14 workers | 307 | 5.36, 0.91 | 10,600 | No |

- Forwarding by name gains nothing alone, although it removes two of four copies. It is kept because it leaves one buffer for each chunk, and
  only then is a memory file worth creating.
- Fewer running nodes mean fewer grants, because a node that waits for its turn collects inputs.
- The inboxes and the prover's threads were not timed apart. With the inboxes the supervisor's CPU time stayed within the noise.
- Binding to 8 cores looked like 15% in series 2, and series 3 did not confirm it. It was the slow first run.
- Huge pages and fixed addresses may each save 3% of CPU time. One rounds up every node's memory, and the other removes a protection from
  processes that serve HTTP.

Together with the changes to the protocol and the cryptography, [the result](speed-0.5.0.md#live-engine-one-machine) is 0.56 times the wall
time of 0.3.0, 0.66 times its CPU time and 0.55 times its p99 time to save. The wall time misses its target. A run of 16 validators with small payloads
went from 61 to 33 ms a slot.

The first round of 0.3.0 in that comparison waited 151 s for the host's cores, against 1 s in the other two, and gave all of its slowest runs.
That comparison counted the supervisor's CPU time twice by mistake, so its medians are upper bounds: 6.6 against 9.6 core-seconds for `standard`, 8.2 against 11.3 for
`max-payload`, 8.0 against 10.2 for `prover-killer`, 1.36 against 1.63 for 100 validators, and 56 for 10,000. The manual gives the earlier CPU figures instead.

An earlier comparison of e21dc0d over 30 slots gave 283, 286 and 291 ms against 507, 506 and 533, and 0.66 times the CPU time. On `lan` with 100 validators,
`max-payload` went from 237 to 266 ms a slot in it, while the p99 time to save in protocol time fell from 10.5 to 5 ms. A run of 10,000 validators,
stopped after 76 slots, had 28 GB of memory, 30,120 threads and 151,000 descriptors.

## Mistakes

Two further series were void. In adding a worker for each core I left all shared workers but one waiting on an empty `epoll` set. Half of the
cores were idle, and I blamed the kernel's placement of woken tasks and built three kinds of binding. The evidence was in every row: the
supervisor's CPU time equalled the wall time. Those series do show what one worker gives, 470 ms against about 320.

## Where a slot goes

The wall time for which the watermark was in each part of the slot, in the 320 ms run of series 3:

| Protocol time | Work | Wall ms | Cores with a running node | Nodes that wait for the disk | Grants |
|---|---|---|---|---|---|
| 0 to 50 ms | The block, most chunks, both voting rounds, the vote's flush | 174 | 26 to 31 | Up to 128 | 7,100 |
| 50 to 300 ms | The last chunks and the proof | 62 | 8 to 31 | | 3,600 |
| The observation deadline | The flush of every validator's view | 59 | 6 | 630 | 1,400 |
| From 1,000 ms | 40 builders prepare their bids | 26 | 16 | | 60 |

## Roofline

| Limit | Core-seconds without IFMA | With IFMA |
|---|---|---|
| [Cryptography and the builders' work](verification-hints.md#roofline), on an idle core | 1.65 | 0.99 |
| The prover's burn | 0.2 | 0.2 |
| One copy of 1 MB to each of 1,040 nodes, at an assumed 10 GB/s | 0.1 | 0.1 |
| 2,000 flushes, at the 0.23 ms that removing one saved in series 1 | 0.46 | 0.46 |
| Sum | 2.4 | 1.75 |
| Wall time on 32 cores | 75 ms | 55 ms |
| With the deadline's flush, during which the cores have no work | About 125 ms | About 105 ms |

Series 3 is at 2.4 times that wall time and 2.5 times that CPU time. Part of the gap cannot be closed: a call costs more when all virtual cores
are busy ([1.7 times for BLS](live-performance.md#where-the-cpu-time-went-in-010)). The rest is flat. In a profile with IFMA before these changes,
the nodes' other code had 20% of the samples with no function above 1.2%, which suggests cold caches after each of 10,000 wake-ups. The
switch takes about 65 us a grant.

The largest single item left is the deadline's flush, a fifth of the slot, in which the disk does about 17,000 flushes a second. The
builders' work could overlap it if the clock ran past unfinished flushes, which would hide up to 26 ms. That was not built: a flush's completion is an
input, and the engine cannot know that its handler sends nothing. The checker and the durable bound each held the clock for under 1 ms a slot, so
they were left alone.

## Clients and repair

These are single runs of `scripts/benchmark.py failover repair --clock fast --slots 40` in series 2. Without clients a slot of `max-payload` took 475 ms.
With 1,000 clients on the same cores, and a crash of 100 validators and the leading builder:

| Phase | Wall ms a slot | p99 ms: status | Records | Certificate | Transfer | Event | Payload |
|---|---|---|---|---|---|---|---|
| Before | 532 | 9 | 7 | 22 | 4 | 93 | 476 |
| The first three slots of the crash | 570 | 5 | 5 | 6 | 2 | 64 | 328 |
| While they are down | 545 | 4 | 5 | 4 | 5 | 62 | 1,215 |
| Catch-up | 598 | 5 | 4 | 4 | 5 | 98 | 585 |
| After, which overlaps the start of the clients' final audit | 636 | 5 | 7 | 5 | 4 | 80 | 449 |

Payloads are the worst. Their worst phase also had the burst of 300 downloads, and I did not separate the two causes. The limits on retrievals
below changed after this run.

A hundred empty disks repaired 20 payloads within one slot, which took 1,239 ms with their restart and catch-up. Over the whole run that is 2%, but it is far
more than the target of a quarter for one slot. A smaller repair window would spread the cost, and leave the shards missing for longer. It was not tried.

## Downloads

[The earlier measurements](downloads.md) used the ideal transport and 16 validators. Under `tcp` with 1,000 validators and the `paced` clock, a
retrieval takes about half a second, so the number of concurrent retrievals is the limit. Three validators of one run each served 40 payloads over
loopback, one after the other. They reached 219 Mbit/s with 8 retrievals at a time, 654 with 16 and 835 with 32. The later ones may have gained from
rebuilders that had done the same work before. With 8 at a time, 300 payloads over a link of 1 Gbit/s reached 262 and 284 Mbit/s at 100 validators on an
overloaded host. That measurement was not repeated with 32.

A client's retrievals used to count toward the core's limit of 8 for peers, so a node with 8 downloads refused to be a rebuilder. They now have their own limit.
