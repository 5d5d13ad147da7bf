# The switch, and its rounds between hosts

This replaces the designs of [protocol-clock.md](protocol-clock.md) and [multi-host-clock.md](multi-host-clock.md).
[unplanned-failures.md](unplanned-failures.md) has the failure handling, and [one-machine.md](one-machine.md) the tuning on one host.

## Problem

On 8-core machines, 0.3.0 took 1.1 s a slot on one host, about 30 s on two and 13 s on four. Each slot pushed most of 1 GB of copies of one payload over
the real links, and the keepers' all-to-all reports cost as much CPU time as the nodes.

## Design

A node has one Unix socket, to the switch in its host's agent. The switch holds each message until it is due, so the write that delivers it
is also the wake-up, and the clock needs no shared counts, signals or scans. Two switches share one TLS connection. Shared data crosses it as a hash.

A *round* is an all-reduce of the hosts' minima and of the numbers of batches that they sent to each other. A host applies a result once its batches
have arrived. Acknowledging each batch instead would put two more hops into every round.

## Roofline

A slot takes at least the sum over its rounds of the slowest host's work, plus one network hop a round (three above 16 hosts), plus the serial
transfers. On the test machines a round trip is 2.5 to 3.3 ms at the median and 6 ms at p97, and an empty round of four hosts takes 2 to 3 ms.
The builder's host must send three payloads' worth of shards and one of chunks: 4 MB at the mean payload, or 20 to 30 ms.
[docs/reference/performance.md](../../docs/reference/performance.md) compares the sum with the measured time.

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

## The estimate of the duration

Its first constants, which [0.6.0 replaced](speed-0.6.0.md#the-estimate-of-the-duration), were fitted to the runs of the manual at that time. These runs came afterwards, on hosts of 8 cores, one each:

| Scenario | Hosts | Estimate a slot | Measured |
|---|---|---|---|
| `standard` | 1, 2, 4, 8, 14 | 820, 610, 500, 340, 270 ms | 859, 592, 539, 437, 449 ms |
| `prover-killer` | 1 | 1,050 ms | 707 ms |
| `ten-thousand.toml` | 4, 14 | 2.5, 0.9 s | 2.0, 1.0 s |

It is within a factor of 1.5 except for `standard` on 14 hosts, because it leaves out the agents' CPU time for each peer. It cannot foresee other tenants: one
run on 4 hosts with 52% steal took twice as long.
