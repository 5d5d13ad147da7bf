# Calibrating the link model against kernel TCP

## Problem

One run on 97 machines under BBR gave a payload median of 1,180 ms, where the model had 677. The proof's p99 was 1,019 ms, against the
model's 1,543. The model had Reno, and fixed each arrival when the message was written.

## Measurements

The transport `host` ran 18 set-ups on 249 machines, as three networks at once. `docs/concepts/calibration.md` has the results. The BBR run
repeated the earlier one within 4%. Six runs guided the model, and twelve were read only after its last change.

`ss` showed that BBR retransmitted up to 24% of the builder's bytes without any configured loss. A burst of 3,000 UDP packets then
measured the shaper's queue: about 50 ms at each end, dropping the rest. That is an input, `uplink_buffer`, and not a constant.

## Options

Sharing among the messages of one handler was rejected unbuilt. The builder writes its 96 shards in the handler after its chunks, and those
shards are what slows the chunks. So the arrival cannot be known at the write, and the uplink needs events.

The table gives the differences for 2 MB under `segmented`, as payload p50, payload p99, proof p50 and proof p99 in percent.

| Step | CUBIC | BBR |
|---|---|---|
| Reno, in order of writing | -33, -12, -24, -25 | -45, -9, -17, +55 |
| The algorithm, handshakes, and turns of 128 KiB | -1, +43, +2, +27 | -27, -37, +3, -5 |
| HyStart on a round's shortest delay, from 16 segments | -7, +43, -6, -5 | |
| CUBIC's epoch survives idle time | -12, +2, -7, -26 | |
| That without HyStart | -18, -8, -13, -26 | |
| That with HyStart, but without handshakes | -12, +2, -6, -26 | -27, -37, +3, -4 |
| Turns of 2 ms, and a window limit in BBR's startup | -12, +3, -1, -26 | -4, +3, +9, -7 |
| With a router of 50 ms | -5, -5, -1, +9 | -24, -18, -7, -5 |

- The +43% looked like too much HyStart, and removing HyStart hid it. The cause was an epoch that restarted with every slow start.
- Turns of 128 KiB made the queue so long that BBR's estimate collapsed on some connections. The fuzzer found that, as a lost slot without
  faults (seed 902). Linux sizes its packets by the rate. After that change, 4,000 seeds passed.
- The router is no clear gain: 44 of 48 held-out figures are within 20% with it, and 43 without. It also causes the worst miss, +108%.
  It stays optional.

## The first attempt at the default

`cubic` is Linux's default, but it doubles the virtual engine's CPU time, where the budget was 10%. As the default it also failed two
tests of bounded memory, probably because it remembers up to 512 connections a node, and the test of `gossip-overload`. `reno` therefore
stayed the default for a while.

## Making CUBIC cheap

The cost was not CUBIC but the sharing: each chunk waited in a socket, and each turn on an uplink was an event. A validator writes every chunk
to all its peers in turn, so the order of writing should already be fair. The table has the nine CUBIC runs of that time, without a router.

| Messages that share by events | Within 20%, of 36 | Median difference | Worst payload p50 | Worst proof p50 |
|---|---|---|---|---|
| All | 31 | 8% | -22% | -24% |
| None | 24 | 14% | -32% | -39% |
| The builders' | 30 | 11% | -22% | -37% |
| Those, and any above a chunk; `whole` writes one chunk a turn. Chosen. | 31 | | -22% | -24% |

- Builders need sharing because their shards slow their chunks. Relays need it because they write whole proofs one after the other.
- Turns of one chunk moved the payload p50 of `96-cubic-whole-1MB` from -14% to -5%, at no cost.
- On `standard`, the mean payload p50 and p99 are 68.2 and 116.8 ms with ordered validators, and 68.2 and 117.0 when all share.
- CUBIC's state has 6 bytes, so a connection still fills one cache line, and both paths use one table with one sweep. Reno's digest is unchanged.
- A message that fits the initial window needs no handshake. That spares the builder an event and a remembered connection for each shard.
- The twelve runs that were held out at first guided this step, so they no longer are. They have 42 of 48 figures within 20%, against 43 before.
  Two new set-ups with other rates and round trips were read only afterwards: 8 of 8, and at most 18%.

The costs are ratios to `reno` on one thread. Instructions are from callgrind. Each CPU time is the median of a series of five alternating runs,
at load averages of 30 to 80, where equal runs differed by up to 65%. The CPU times therefore neither confirm nor refute the limit of 10%.

| Run | `cubic`: instructions | CPU time, two series | `bbr`: instructions | CPU time, two series |
|---|---|---|---|---|
| `standard` | 1.01 | 0.89, 1.18 | 1.09 | 1.16, 1.18 |
| `real-time-prover` | 1.09 | 1.24, 1.02 | 1.12 | 1.42, 1.12 |
| `standard` with `whole` | 0.99 | 1.11, 1.08 | 1.59 | 2.8, 2.4 |

Three tests failed with the new default. The overload test was [replaced](gossip-overload.md), and the others showed real defects:

| Test | Cause | Fix |
|---|---|---|
| Memory in a long partition | The wrong guess was the socket table again. The event slab doubled in one burst. | A rewrite of the event queue removed the slab. |
| Empty disks at 50 kbit/s | A snapshot page took longer than its timeout, so all four were requested again in every slot. The duplicates filled the downlink. | The timeout includes the transfer time. |

## Why real runs exited with 3

Only 7 of the first 18 runs exited with 0. We had blamed host delay on one-core machines. But in seven of the ten runs with status 3, no
column of host delay in `slots.csv` exceeded its limit. Nine more runs on the same kind of machine followed these fixes:

| Cause | Evidence | Fix |
|---|---|---|
| The prover burned 4 to 6 s on one thread, so 4% of steal made the proof late. | Proofs were up to 480 ms late. | It uses half of the cores, and the proof waits for its declared time. |
| Retransmissions stalled the coordinator's connection to a host for a second, which counted as an unreachable host. | Two of the first six new runs, both with heavy loss | The host's polls of the plan count as contact. The threshold is unchanged. |
| A packet keeps its kernel timestamp while it waits for a lost one. Its frame can then seem to precede a deadline that it missed. | Inferred from the code; not observed directly | The receipt is no earlier than the socket's last data in order (`TCP_INFO`). |

Six set-ups that had exited with 3 ran again with the first and the last fix, and four exited with 0. With all three fixes, three of three
runs did, one of the two failures among them. `96-cubic-segmented-1MB-lossy` was not run a third time. Validators still had one core.

## Shadow and mainnet

With the reference's `flood_publish = false`, the cold median for 128 KiB was 27% too slow. Shadow's Reno adds a segment for every
acknowledged packet, also when the window is not in use. Five packets of handshake then save one round trip at each hop, which gives -4%.
The five are counted from libp2p's protocol steps, not captured.

For 100 kB at 9,000 nodes under `reno`, cold connections were 2.6 times slower than warm ones, which is the whole reported gap to mainnet. `cubic` gave a
median of 985 ms, and `bbr` 535, before the last steps above. We found only a p95 to compare with, so no profile claims a match.

## Proofs in the mesh

A proof is a second topic of the payload router, so the two cannot drift apart. The proposer's estimate under A2 counts on relays. Without
them it would have to refuse `proven` below Q timely views, which would bias the no-op rate. Relays therefore still act, but only from the
deadline on, when they can no longer change a view.

## The stored runs

| Set-up | Value |
|---|---|
| Machines | Virtual, with Linux 7.3 and an MTU of 1,500. A validator had one core, and the builder four. |
| Round trips | 20 or 40 ms within each of three regions, and 90 to 220 ms between them |
| Links | 96 validators with 50 Mbit/s and a builder with 150, or 54 validators with 30 Mbit/s and a builder with 100. The `fast` runs had 70 and 200. |
| Shaping | A tunnel, whose queue held 50 ms in a burst of UDP packets. Its overhead is unknown. |
| Packet loss | 0.5% in each direction in the `lossy` runs |
| Proofs | 100 kB beside payloads below 1 MB, and otherwise 300 kB |
| CPU steal | 0.5% to 3.9% on a run's median machine, and up to 19% on its worst |
| Exit status | `runs.csv` lists each. The last three runs exited with 0. Of the 24 runs before [three fixes](real-network.md#why-real-runs-exited-with-3) were complete, 11 did. |

A name gives the validators, the algorithm, the gossip mode and the payload. A cell has the real time from the release in ms, as the median
over slots 3 to 10, and the model's difference. No constant is fitted. The two `fast` runs are *held out*: they were first read when the model was final.
The table omits seven reruns, which are within 9% of their first runs.

| Run | Payload p50 | Payload p99 | Proof p50 | Proof p99 |
|---|---|---|---|---|
| `96-cubic-segmented-1500kB-fast` | 833 (-18%) | 1,177 (-13%) | 681 (-1%) | 1,264 (-4%) |
| `96-cubic-whole-400kB-fast` | 799 (+6%) | 1,437 (-5%) | 533 (+5%) | 982 (-1%) |
| `54-cubic-announced-1MB` | 1,534 (-5%) | 2,169 (-16%) | 766 (-6%) | 1,276 (-4%) |
| `54-cubic-segmented-1MB-lossy` | 1,302 (+17%) | 2,407 (+12%) | 1,209 (+7%) | 2,218 (-5%) |
| `54-cubic-segmented-2MB` | 1,553 (**-21%**) | 2,073 (**-29%**) | 1,166 (**-24%**) | 1,841 (**-20%**) |
| `96-cubic-announced-1MB` | 1,009 (-7%) | 1,813 (-8%) | 475 (-8%) | 1,235 (-11%) |
| `96-cubic-segmented-1MB-lossy` | 1,011 (**-22%**) | 3,010 (-13%) | 906 (-4%) | 2,644 (-3%) |
| `96-cubic-segmented-2MB` | 990 (-15%) | 1,586 (+1%) | 769 (-1%) | 2,069 (**-26%**) |
| `96-cubic-segmented-500kB` | 458 (-11%) | 1,016 (-8%) | 274 (-2%) | 777 (-3%) |
| `96-cubic-whole-1MB` | 1,984 (-5%) | 3,628 (-11%) | 651 (-5%) | 1,269 (-14%) |
| `96-cubic-whole-200kB-lossy` | 742 (-14%) | 1,791 (+3%) | 407 (-16%) | 1,102 (-2%) |
| `54-bbr-segmented-500kB` | 582 (-9%) | 747 (-13%) | 341 (-7%) | 503 (-17%) |
| `54-bbr-whole-1MB` | 2,876 (+11%) | 4,398 (+1%) | 948 (+8%) | 1,573 (-2%) |
| `54-bbr-whole-200kB-lossy` | 674 (+10%) | 1,107 (-3%) | 325 (+13%) | 542 (+4%) |
| `96-bbr-announced-1MB` | 891 (+6%) | 1,182 (+4%) | 366 (+1%) | 556 (-0%) |
| `96-bbr-segmented-1MB-lossy` | 699 (+15%) | 1,010 (+1%) | 684 (+17%) | 1,099 (-2%) |
| `96-bbr-segmented-2MB` | 1,216 (-4%) | 1,547 (+3%) | 700 (+9%) | 996 (-7%) |
| `96-bbr-segmented-500kB` | 411 (-4%) | 698 (**-33%**) | 228 (+19%) | 499 (-19%) |
| `96-bbr-whole-1MB` | 2,284 (+4%) | 3,427 (-1%) | 688 (+7%) | 1,120 (+2%) |
| `96-bbr-whole-200kB-lossy` | 506 (+6%) | 855 (+0%) | 252 (+6%) | 479 (-5%) |
