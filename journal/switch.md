# The switch, and its rounds between hosts

This replaces the designs of [protocol-clock.md](protocol-clock.md) and [multi-host-clock.md](multi-host-clock.md).
[unplanned-failures.md](unplanned-failures.md) has the failure handling, and [one-machine.md](one-machine.md) the tuning on one host.

## Problem

On 8-core machines, 0.3.0 took 1.1 s a slot on one host, about 30 s on two and 13 s on four. Each slot pushed most of 1 GB of copies of one payload over
the real links, and the keepers' all-to-all reports cost as much CPU time as the nodes.

## Design

A node has one Unix socket, to the switch in its host's agent. The switch holds each message until it is due, so the write that delivers it
is also the wake-up, and the clock needs no shared counts, signals or scans. Two switches share one TLS connection. Shared data crosses it as a hash.

A *round* is an all-reduce of the hosts' minima. Messages take the same route as the reports and precede them, so a host that has the result has its
messages too. Acknowledging each batch instead would put two more hops into every round. The first version sent messages directly, and counted them in the reports.

## Roofline

A slot takes at least the sum over its rounds of the slowest host's work, plus one network hop a round (three above 16 hosts), plus the serial
transfers. On the test machines a round trip is 2.5 to 3.3 ms at the median and 6 ms at p97, and an empty round of four hosts takes 2 to 3 ms.
The builder's host must send three payloads' worth of shards and one of chunks: 4 MB at the mean payload, or 20 to 30 ms.
[docs/reference/performance.md](../docs/reference/performance.md) compares the sum with the measured time.

## Steps

`standard --clock fast`, 14 to 25 slots, one run each, before the protocol's own savings. Other tenants took up to half of a machine's CPU time at times, and the
slowest host sets the speed. The same build and hosts gave 763 and 928 ms, so only the number of rounds is reliable to better than 20%. The
virtual engine's mean time to save is 49.3 ms for 14 slots.

| Change, on 4 hosts | Rounds a slot | Wall time a slot | Time to save | Worst p99 host delay of votes |
|---|---|---|---|---|
| The first version (one host: 974 to 1,107 ms) | 134 to 137 | 763, 928 ms | 48.9 ms | 1.5 to 2 ms |
| Packets in flight hold the horizon one tolerance later | 116 | 725 ms | | 2.5 ms |
| Inputs of low impact hold it later, no steps, chunks go through all hosts | 88 | 894, 1,040 ms, with 50% steal on a host | 48.9, 49.1 ms | 2 to 3 ms |
| A busy host reports after 10 ms instead of 2 | 68 | 573 ms | | 4 ms |
| A busy host never reports early | 64, 65 | 869, 904 ms, with 50% steal | 49.0 ms | 2.5 ms |

- **In-flight packets.** The first version needed two rounds for each window. The fastest message between two hosts takes 0.3 ms, and held the next
  result there although its recipient would handle it first in any case.
- **Impact.** Two thirds of a slot's active protocol time holds only the last hop of gossip, vote certificates, proofs to group members and timers
  that do nothing. They lead to no message, so nothing can be late because of them. The gate still waits for them exactly.
- **Chunks.** At first the builder's host sent each chunk to every host with a direct recipient, and the others fetched it. One round of a 2 MB slot took
  96 ms. Now one peer forwards each chunk to the rest. Each of 4 hosts receives 2.1 MB a slot, and each of 16 receives 1.6 MB.

## Trade-offs

| Question | Variants | Result |
|---|---|---|
| Twice the tolerance, 8 hosts | 68 and 46 rounds; 566 and 446 ms | The time to save grows by 1.8%, and the worst host delay from 4.5 to 9.5 ms. Not taken: more machines should not change the timings. |
| When do packets leave, 8 hosts | Every 1 ms: 545 ms, 2.75 core-seconds in agents. Only with the report: 566 ms, 2.61. | No difference in speed. The interval now grows with the number of hosts, since a batch costs a frame for each. |
| Reports, 8 hosts | All to all: 566 ms. A star: 673 ms. | All to all up to 16 hosts. |
| Reports, 16 hosts, one with 50% steal | All to all: 901 ms. Four leaders: 1,233 ms. | The agents' CPU time differs by 5%. |
| Reports, 100 hosts of 2 cores, 10,000 validators | Ten leaders: 2,365 ms. A star: 2,887 ms. | Leaders above 16 hosts. The star's centre also ran the coordinator. |
| Placement, 4 hosts | Even: 481, 559 ms. By region: 573 ms, and 530 ms with 1.3 ms more tolerance. | Even. |
| Placement, 2 hosts | Even: 678 ms. By region: 818 ms, and 711 ms with 4.2 ms more tolerance. | Even. |

Threads that spin at idle priority on every core, so that no virtual core halts, removed the steal time and made 2, 4 and 8 hosts 20 to 27% slower, in one run each.

The extra tolerance stands for the lookahead that the least latency between two hosts' regions would give. It cuts the rounds of two hosts from 71
to 41, and still loses: a region gets its block at one moment, so the hosts work in turns. Commit a6910e4 has that placement.

On 100 hosts, the coordinator used a whole core of a 2-core machine, mostly in 100 threads that polled every 2 ms. They now wait on a condition variable.

## The second pass

After the steps above, 1, 2, 4, 8 and 16 hosts took 659, 575, 448, 519 and 569 ms a slot. Temporary environment variables selected the options below in one binary,
and each host logged when it reported and when each round ended. Runs had 24 slots, or 10 at 10,000 validators. Two equal runs differed by up to 30%, so
**a difference below about 5% proves nothing**. The machines were also quieter than before. Alternating with commit d750c37, the old version (433baea) gave:

| Case | Old | New | Core-seconds in agents, old and new |
|---|---|---|---|
| `standard`, 4 hosts, 12 runs each | 428 ms (389 to 513) | 373 ms (331 to 433) | 1.3, 1.0 |
| `standard`, 16 hosts | 492, 399, 390 ms | 387, 318, 327 ms | 3.4, 2.2 |
| 10,000 validators, 100 hosts of 2 cores | 1,579 ms | 1,564, 1,339, 1,402 ms | 31, 19 |

### Kept

| Change | Its own gain |
|---|---|
| The bridge runs on the thread that has its input, and two polls of 1 ms are gone. | The agents of 8 hosts went from 1.9 to 1.4 core-seconds. Its wall time was not measured apart. |
| The prover burns at idle priority until the clock waits for it. | 4 quiet hosts: 340 and 371 ms against 380 and 402. With much steal time: 500 and 542 against 496 and 657. |
| An early block's timer does not wait for the gate, and a bid has low impact. | About 2 of 50 rounds. |
| The barrier no longer stands at every slot start. | 1.7 rounds, or 7 to 11 ms. Other changes to the clock in between kept the total at 50 to 55 rounds. |
| All builders prepare their bids in one round. | A round of 4 to 10 ms for the few with late clocks is gone on 100 hosts. Not timed apart. |
| A builder's shards leave at 256 KiB a round until they are due. | On 2 hosts, the waits of the first 15 ms were 37 ms without it, and 26 to 43 in six variants with it. The slot time did not change measurably. |
| Above 16 hosts, messages pass a grid. | See the 100 hosts above, which include the first row's gain. |
| Hosts get nodes by their measured speed. | 4 equal hosts, 8 runs each: 342 against 353 ms, which is noise. It is kept for unequal ones: two hosts of 8 cores and two of 2 had taken 812 ms, and 485 with `--host-weights`. |

The grid has a variable number of lanes. On 100 hosts, one lane took 1,607 ms and ten took 1,324, with 78 and 95 core-seconds in all, tunnels included. One lane passes 43 MB a slot through each router.
Opening the lanes only after a busy round took 1,439 ms, because the builder's shards then passed one router, for 226 ms in one slot. They now open after the proposer's broadcast.

The runs with one and ten lanes differ by 105,000 frames a slot, by 2.9 core-seconds in the agents and by 16.7 in all. So a frame costs about 28 us in the agents and 160 us with the
tunnel. The manual's estimate of the clock's share multiplies these by the number of frames that hold only reports.

### Not kept

| Option | Result |
|---|---|
| A grid of 16 hosts | 406 and 406 ms with four lanes, 488 and 442 with a variable number, against 376 and 350 for all to all. A hop costs more than nine frames. |
| Reporting as soon as the urgent inputs are done, so that the rest overlaps the round | 61 rounds instead of 48, and 354 and 341 ms against 340 and 371 on 4 hosts. |
| Reporting after 2 ms instead of 10 | 0.96 of the median of all variants on 2 hosts (8 runs), and 0.99 on 4 (6 runs), with 10 to 15 more rounds. |
| Reporting once another host's report holds the clock further back | 1.00 and 0.99 in the same series. |
| Never reporting early, on 100 hosts | 1,846 ms, against 1,439 and 1,614 in the nearest variants. |
| `TCP_QUICKACK` after three unanswered frames (commit 9f63fef) | I had blamed five rounds of about 40 ms on delayed acknowledgements. Such stalls remained, and 4 hosts took 1.01 of the median against 0.95 without it. |
| Reno instead of BBR | 0.99 on 2 hosts. |
| One mesh thread instead of two | 1.09 on 4 hosts. |
| Nodes with a nice value of 10 | 346 against 342 ms on 4 hosts, and 1,613 against 1,402 on 100. |
| Only 4 of each host's 8 cores, on 16 hosts | 381 and 333 ms against 376 and 350. |
| Socket round trips in the measurement of a host's speed (commit 9f63fef) | It followed the speed of whole runs no better. A host's speed changes by 30% within minutes. |

Keeping an aggregation group on one host was not built. A slot's first 70 ms take about 28 rounds, and the tolerance alone requires 23.

### What is left

In one trace of 8 hosts a slot took 330 ms. The mean host worked for 107 ms, the slowest host of each round for 194, and the remaining 136 ms were latency and transfers. For 10,000 validators on
16 hosts the three figures were 330, 554 and 256 of 810 ms, and the builder's first handlers alone took 59 ms in one slot. Three times the speed of 4 hosts would be 700 ms.
The goal of 2.5 for 4 hosts would be 248 ms, a tenth above the roofline. Both need fewer rounds, and so a wider tolerance.

## The estimate of the duration

The first estimate left out the cost of each peer, and was 1.66 times too low on 14 hosts. After the savings it was a third too high on one host. A round now counts
150 us for each peer, and the CPU time is 0.55 instead of 0.7 of what the wall clock requires. These constants were fitted to the series above. These runs came afterwards:

| Scenario | Hosts | Estimate a slot | Measured, divided by the estimate |
|---|---|---|---|
| `standard` | 1, 2, 6 | 660, 480, 410 ms | 0.79 to 1.48 in 6 runs, 0.97 to 1.12 in 3, and 0.89 |
| `prover-killer` | 1, 2 | 880, 710 ms | 0.90 and 0.99, and 0.88 |
| `ten-thousand.toml` | 4, and 100 of 2 cores with a nice value of 10 | 2.3, 1.1 s | 0.99, 1.43 |

The new estimate was not run on 16 hosts. The old one was up to 1.42 times too low there, and the new one is higher.

It cannot foresee other tenants: one run on 4 hosts with 52% steal took twice as long.
