# The speed of 0.4.0 and 0.5.0

The manual gave these figures, with their targets and misses, until [exact order](machine-model.md) outdated them. Unless a section names other hardware, the figures are from
AMD EPYC virtual machines with 32 virtual cores and 128 GB, whose hosts have other tenants. The run directory is on ext4. Signatures are faster
on a CPU with [AVX-512 IFMA](../../docs/guides/benchmark.md#without-avx-512).

## Version 0.5.0

Versions 0.5.0 (commit cfe8a01) and 0.4.0 (433baea) alternated three times on an idle machine without IFMA. Every run exited with 0.
The times are of the whole command, with its start-up and final check. A cell gives the median and the range.

| `slotsim run standard` with | 0.5.0 | 0.4.0 |
|---|---|---|
| `--clock fast --slots 100`, wall time | 36.5 s (36.5 to 37.5) | 33.5 s (33.0 to 37.5) |
| The same, core-seconds a slot | 6.0 (6.0 to 6.1) | 5.9 (5.8 to 6.1) |
| `--engine virtual --slots 4000`, wall time | 17.0 s (16.6 to 19.4) | 17.5 s (15.4 to 19.3) |

One run of all 50,000 slots with `--engine virtual` (commit eb7d064), on another such machine, took 307 s and exited with 0.

The other sections were measured on 0.4.0.

## Live engine, one machine

Version 0.4.0 (commit 1d3b4e8) and 0.3.0 (f8c1ad2) alternated three times on an idle machine without IFMA.
The command was `slotsim run SCENARIO --slots 30 --set extra_slots=2 --clock fast`, with 60 slots for `standard` at 1,000 validators.
Every run exited with 0. A cell gives the median and the range.

| Scenario | Measure | 0.4.0 | 0.3.0 | Ratio | Target ratio |
|---|---|---|---|---|---|
| `standard` | Wall ms a slot | 285 (280 to 310) | 511 (490 to 633) | 0.56 | 0.5, **missed** |
| | Time to save, p99, in wall ms | 199 (194 to 221) | 360 (352 to 509) | 0.55 | 0.6 |
| `max-payload` | Wall ms a slot | 353 (352 to 365) | 595 (587 to 788) | 0.59 | 0.65 |
| | Time to save, p99, in wall ms | 213 (207 to 221) | 391 (391 to 702) | 0.54 | |
| `prover-killer` | Wall ms a slot | 359 (349 to 359) | 995 (982 to 1,011) | 0.36 | 0.65 |
| | Time to save, p99, in wall ms | 219 (216 to 229) | 378 (365 to 489) | 0.58 | |
| `standard`, 100 validators | Wall ms a slot | 100 (96 to 101) | 240 (237 to 251) | 0.42 | 0.65 |
| | Time to save, p99, in wall ms | 90 (79 to 96) | 124 (123 to 147) | 0.73 | |

- A slot of `standard` costs 6.0 core-seconds (5.9 to 6.1), including the kernel and the supervisor, against 9.1 (9.0 to 9.4) on 0.3.0. The ratio is 0.66, and the
  target is 0.7. These figures are from the same comparison at commit e21dc0d, with 30 slots.
- On another machine, with IFMA, commit 9308353 and 0.3.0 alternated three times for 30 slots of `standard`. A slot took 288 ms (272 to 289) against 460 (445 to 487), and
  5.0 core-seconds (4.8 to 5.0) against 6.6 (6.3 to 6.8). The p99 time to save was 242 wall ms (198 to 276) against 369 (342 to 378). The ratios of 0.63, 0.75 and 0.66 all **miss** their targets.
- By extrapolation, the 50,000 slots of `standard` take 4.0 hours without IFMA, against a goal of 2.5. The preflight estimates 220 GB of disk for them.
- One run of 10,000 validators (`scenarios/ten-thousand.toml --slots 100`) proved every slot and exited with 0. A slot took 2.9 s.
- At 1,000 validators, `--clock wall` always has invalid timing, because the host delays payloads and votes.

The journal has [each change's gain and the roofline](one-machine.md), and
[the comparison of 0.2.0 with the first version and libp2p](live-performance.md#the-wall-clock-against-baselines).

### Validity of the timing

The time to save in protocol time should be within 5% of that of the same run with `--engine virtual`. Percentiles have a resolution of 0.5 ms.

| Scenario | Live p50 / p99 | Virtual p50 / p99 | Difference at p99 |
|---|---|---|---|
| `standard`, the three runs above | 45.5 / 85 to 86 ms | 45 / 86 ms | At most 1.2% |
| `max-payload`, 100 validators, `network.profile=lan`, one run | 4.5 / 5 ms | 4.5 / 4.5 ms | 11%, **missed** |

That `lan` run took 250 ms a slot, because [few nodes can run at once](../../docs/concepts/clock.md#how-it-advances) there.

All of the following runs had 1,000 validators and exited with 0. Each scenario also ran once under `taskset` on 12 cores, which it shared with 12 busy loops.

| Scenario | Runs on either idle machine | Run on 12 loaded cores |
|---|---|---|
| `standard` | 3 of 60 slots, 3 of 30 and 6 of 15 | 10 slots, at 2.3 s a slot |
| `max-payload` | 3 of 30 slots and 7 of 15 | 10 slots, at 3.1 s a slot |
| `prover-killer` | 3 of 30 slots and 7 of 15 | 10 slots, at 2.4 s a slot |
| `noop-run` | 10 of 50 slots, which include all of its faults | 50 slots, at 2.0 s a slot |

### Clients, repair and downloads

These figures are from single runs of a development version of 0.4.0. The command for clients and repair was
`scripts/benchmark.py failover repair --clock fast --slots 40`. Without clients, that version took 475 ms for a slot of `max-payload`. The target is
that neither 1,000 clients on the same cores nor a repair adds more than a quarter to that.

| Phase, with 1,000 clients | Wall ms a slot | p99 ms: status | Records | Certificate | Transfer | Event | Payload |
|---|---|---|---|---|---|---|---|
| Before 100 validators and the leading builder crash | 532 | 9 | 7 | 22 | 4 | 93 | 476 |
| The first three slots of the crash | 570 | 5 | 5 | 6 | 2 | 64 | 328 |
| While they are down, with a burst of 300 downloads | 545 | 4 | 5 | 4 | 5 | 62 | 1,215 |
| Catch-up | 598 | 5 | 4 | 4 | 5 | 98 | 585 |
| Afterwards, with the start of the clients' final audit | 636 | 5 | 7 | 5 | 4 | 80 | 449 |

- Clients add 12% before the crash. The last two phases **miss** the target, with 26% and 34%.
- A hundred validators with empty disks repaired 20 payloads within one slot, which took 1,239 ms. That slot **misses** the target; the whole run took 2% longer.
- One node served 40 payloads over loopback at 835 Mbit/s. The target is 800 Mbit/s for 300 payloads over a link of 1 Gbit/s, and it is **not shown to be met**.
  That case reached 262 and 284 Mbit/s with 8 concurrent retrievals, and has not been measured with 32.

## Live engine, many machines

These figures are from commit e21dc0d, with `slotsim run SCENARIO --clock fast --set extra_slots=2 --hosts ...`. The hosts were virtual machines
of 8 cores with IFMA. Their traffic passes through a tunnel on their own cores, with a round trip of about 3 ms. Other tenants make one host up to twice as slow as
another, and the slowest sets the speed. Every run had valid timing, and all runs of one scenario had the same outcomes.

`standard --slots 40`, on several sets of hosts:

| Hosts | Runs | Wall time a slot: median (range) | Speed-up | Target | Core-seconds a slot, and the part in agents | Roofline |
|---|---|---|---|---|---|---|
| 1 | 96 | 659 ms (468 to 1,010) | | | 4.0, 0.6 | 495 ms |
| 2 | 12 | 575 ms (472 to 831) | 1.15 | 1.2 | 4.9, 1.0 | 470 ms |
| 4 | 18 | 448 ms (373 to 616) | 1.47 | 1.6 | 5.3, 1.3 | 320 ms |
| 8 | 9 | 519 ms (423 to 656) | 1.27 | That of 4 | 6.5, 2.2 | 255 ms |
| 16 | 6 | 569 ms (407 to 677) | 1.16 | That of 4 | 9.1, 4.3 | 225 ms |

No target is met, and more than four such hosts do not help at 1,000 validators. The roofline is the CPU time divided by the cores, plus, on several hosts, 2.5 ms for each of the 51 to 55
[rounds](../../docs/guides/multi-host.md#the-protocol-clock) and 25 ms for the builder's transfers. The mean time to save was 48.6 to 48.9 ms of protocol time with any number of hosts.

Three runs of each other case, in order. `ten-thousand.toml` ran for 20 slots, and `max-payload` for 30.

| Scenario | Hosts | Wall time a slot | Notes |
|---|---|---|---|
| `max-payload` | 4 | 510, 509, 509 ms | A host receives at most 4.1 MB a slot. |
| `standard` | 4, with an MTU of 1,500 and 0.1% loss | 678, 675, 486 ms | One of those hosts alone took 521 to 888 ms, and 758 at the median. |
| `standard` | 2 of 8 cores and 2 of 2 | 842, 812, 794 ms | With `--host-weights 4,4,1,1`: 500, 485, 462 ms. |
| `ten-thousand.toml` | 4 | 2.72, 2.71, 2.12 s | 39 to 44 core-seconds a slot |
| `ten-thousand.toml` | 16 | 1.10, 1.04, 1.04 s | This is faster than real time, and 2.6 times as fast as 4 hosts; the target is 3. |
| The same with `protocol.availability=full` | 16 | 1.24, 1.08, 1.00 s | 48 to 52 core-seconds a slot |
| `ten-thousand.toml` | 100 of 2 cores | 1.86, 1.81, 1.86 s | This is 1.8 times as long as on 16; the target is 1.5. With the coordinator on one of the 100: 2.33, 2.43, 2.21 s. |

On 100 hosts the agents and the coordinator take 35 core-seconds a slot, and the nodes 38. The agents' part includes carrying every message; the clock's share of it
was not measured separately. [The journal](switch.md) has the designs that were tried.

One run of `standard --slots 5000 --set protocol.custody_retention_slots=1000` on 4 hosts held every promise with valid timing, at a steady 489 ms a slot. Each host used 2.08 GB
of disk, 7% below its estimate. A host's memory grew from 2.3 GB in slot 1,000 to 2.6 GB at the end, with short peaks of 3.7 GB.

### Unplanned failures

These runs of `standard --clock fast` on the same hosts had 1,000 clients. In each, both checkers found that every promise held, and every
unmarked slot had the virtual engine's outcome.

| Set-up | Failures | Marked slots | Exit status |
|---|---|---|---|
| 8 hosts, 1,500 slots | Two hosts were destroyed in turn. The run continued after 31.5 and 30.4 s. | 5 and 4 | 0 |
| 6 hosts, 1,500 slots | A host and the coordinator were stopped, a disk was throttled, and a host was cut off. A host lost power, and a node was killed. | 4 for each of the last two | 0 |
| Ten [trials](../../docs/internals/testing.md#trials-of-unplanned-failures) of 700 slots, with 1 or 6 hosts on one machine | The six kinds of stall, and one or two kinds of crash | None for a stall, and at most 5 for a crash | 0 |
| Two trials of 400 slots | 14 failures each, of every kind | None for a stall, and at most 6 for a crash | 3, because over 1% are marked |

In a shorter run on 8 hosts, the p99 of record and status requests to the other hosts was 47 ms before a host was destroyed, and 11 ms during the failover. It
was 343 ms afterwards, which includes the repair and the clients' final audit. Six real power cuts of a single machine (commit 3df8611, no clients) marked 6 slots each, and every promise held.

## Virtual engine

These are runs of `slotsim run standard --engine virtual`, with checks and output, on a 32-core AMD EPYC virtual machine whose host had other
tenants. The versions alternated three times. Their difference is within the noise.

| Run | 0.4.0 | 0.3.0 (commit f8c1ad2) |
|---|---|---|
| `--slots 1000 --threads 1`, CPU time a slot, median of four simultaneous runs | 11.9, 12.7, 15.8 ms | 12.3, 12.4, 13.9 ms |
| `--slots 4000` on the default 16 partitions, wall time | 15.4, 17.0, 19.3 s | 15.5, 15.5, 17.2 s |
| The same, CPU time a slot | 62, 68, 77 ms | 63, 62, 69 ms |
| `--slots 30 --threads 1 --set validators.count=10000`, CPU time a slot | 155, 159, 179 ms | 162, 155, 166 ms |

By extrapolation, the 50,000 slots take about 11 minutes on one thread. The targets, 0.7 times the one-thread time of 0.3.0
and 90 s for the full run, are not met; [the journal](virtual-engine-windows.md) has the limits.

With `--slots 30 --threads 1 --set validators.count=30000`, every validator is `timely` in every slot, as with 1,000 validators. That
run needs 520 MB of memory under `full` and 700 MB under `sampling`. Its leading builder sends 1.2 times as many messages as with 1,000 validators.

One run of `slotsim search standard --minimize timing.observation_deadline=26%..95% --subject-to 'fault_free_noop_percent<0.1'` took 260 s on 32 idle
cores, for 416 runs with 420,000 slots in all.
