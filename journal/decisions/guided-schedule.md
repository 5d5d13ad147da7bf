# The guided schedule

## Problem

Exact order made a standard slot take 575 ms instead of 300. The conservative schedule lets a node run only one lookahead past the watermark. It woke the
nodes 21,600 times a slot, and each of its rounds waited for the slowest node. A throw-away prototype had followed a file from an earlier virtual run, and
needed 3,900 wake-ups. It had no node faults, no inputs, no replay and no fallback.

Unless a line says otherwise, the figures are single runs of the `dev` profile on 32 cores with a load average of 170 to 430. Counts are reliable, CPU times
roughly, and wall times only where they differ by a factor.

## What the guiding run supplies

| Option | Result |
|---|---|
| Steps of a horizon and a message count, merged by causal depth, as in the prototype | Not built. A barrier or a checkpoint falls inside a step, a count cannot say which message is wrong, and each message would have to carry its depth. |
| **The times of each node's arrivals, and of its inputs that send** | Chosen. Any time can be a barrier or a starting point, and a wrong message is found when it arrives. |

A node is due once it has every message up to its next send, and then runs to just before its first missing message. I expected that to need the depths
after all, because each send could take a grant of its own. Due nodes wait in a FIFO queue instead, and collect further messages meanwhile.
That gave 3,738 grants a slot, against the 3,900 of the prototype's depths.

## Verifying the order

A node can run before the sender of an unpredicted message has run, so the guided schedule is speculation. The conservative position is still computed from
the real inputs. A message within an earlier horizon holds the watermark, so everything before the watermark is right whatever was predicted.

- The checker already read only up to the watermark. The API needed one change: a saved slot counts for publication once the watermark has passed its save.
- Stores and event logs do get unverified writes. The replay after a mismatch replaces them without the usual comparison, and the coordinator still compares the slots that it has checked.
  Holding the writes back was no option, because the model reads its own disk.
- A predicted message that never comes would be a deadlock. Checking each sender's counts would find it, but has no clean start in the middle of a run.
  Instead an idle host runs any node that has an input, one at a time. That moves the watermark to the missing message, and needs no timer.

## Where it runs

Each host runs the whole virtual run itself. One run beside the coordinator would save that CPU time, but needs a stream to each host, and would have to move
with a standby. The run saves its state every 32 slots, for a fault command to rewind to. The state is also in each host's part of a checkpoint, so `resume`
and new hosts need no other mechanism.

| Validators | A slot on one thread | A save | State |
|---|---|---|---|
| 1,000 | 27 ms | 23 ms | 2.1 MB |
| 10,000, `sampling` | 510 to 770 ms | 200 ms | 21 MB |
| 30,000, `sampling` | 2.2 s | 680 ms | 69 MB |

The scheduler never waits for the prediction. While that is behind, the same code is the conservative schedule. So a slow or failed guiding run needs no
timeout, and hosts need not agree on a mode. Keeping the guiding run behind the bound would have avoided rewinds, but would delay each input by the run's lead.

At 10,000 validators one thread is as slow as the target for the whole cluster, so the run takes a thread for each 2,500 nodes, up to four. On 8 cores:

| Threads | 1 | 2 | 4 |
|---|---|---|---|
| Wall ms a slot | 507 | 359 | 255 |
| Beside 16 busy processes | 3,199 | 1,487 | 1,806 |

## What each change gained

| Change | Measured on | Before | After |
|---|---|---|---|
| The guided schedule | `standard`, 40 slots | 21,639 grants, 6.19 core-s, 1,144 ms | 3,738 grants, 3.43 core-s, 272 ms |
| The same | 200 validators on 4 hosts on loopback, 30 slots | 182 rounds, 1,113 grants a host, 606 ms | 12 rounds, 243 grants, 150 ms |
| No barrier at the start of each slot | `standard`, 60 and 50 slots | 3,824 grants, 2.91 core-s | 2,835 grants, 2.74 core-s |
| The journal's sync on a thread apart from the bridge | Not measured | | |

On an idle machine without IFMA, three alternating release runs of 300 slots took 186 to 194 ms a slot, against 348 to 440 for 0.5.0. That was with shared chunks,
and before the barrier was removed.

**The barrier was a surprise.** A trace of the grants showed that no node ever ran into the next slot, and I blamed the checker. The agent took its barrier from
the fault cursor, which resolves one slot at a time and so names every slot start. Each slot had drained completely, on the conservative schedule too.

## What gained nothing

| Attempt | Result |
|---|---|
| Running nodes with any input whenever fewer than 16 or 32 run | 7% and 16% more grants, and no measurable wall time |
| No early report before a flush, and a report after 10 ms instead of 1 | 4% fewer grants, and no less CPU time |
| Sending a batch as soon as a core is spare | 150 against 140 ms on loopback. It is kept, because the delay that it avoids is 0.5 ms for each host on each hop, and four hosts hide that. |
| Two slots of lead instead of one | 124 against 150 ms on 4 hosts, within the noise. Each slot of lead delays fault commands and lengthens replays, so it stays at one. |

The kernel here has no `netem`, so no local run had a real round trip.

## Tests

`SLOTSIM_GUIDE_FAULT` gives the guiding run a fault that the nodes lack. With 90% loss, the nodes of one host really run ahead in a wrong order: with the
usual comparison in the replay, that run is disturbed. On five hosts with one wrong guiding run, the test also passes with the comparison, so it shows only the reporting.
The live fuzzer passed 60 seeds without a mismatch. The 1,000 seeds that were planned have not run.

Two tests of lost hosts failed once, with 14 tests on 4 cores and a load average of 400, and their output was lost. They have timeouts of 3 s and 8 s, and passed twice with 4 tests at a time.

## What limits it now

The queue of due nodes is long for most of a slot, so one host is bound by CPU time. In the one slot that was traced, it drained twice for about a tenth of
the slot: before the block spread, and while the builders and the prover ran. [many-machines.md](many-machines.md) has the runs on real hosts, where
the guiding run took 620 ms a slot on one thread at 10,000 validators.

## Against 0.5.0 on an idle machine

`standard --clock fast --slots 300 --set extra_slots=2` on 32 cores without IFMA, in three alternating runs. 4a6b84a2 has the guided schedule, the shared mapping,
the template, the scrub's budget and the parallel checker. It lacks the removal of the barrier at each slot start.

| Commit | Wall ms a slot | Core-seconds a slot | Private memory of the nodes |
|---|---|---|---|
| 1c8ea52a | 440, 348, 357 | 6.60, 6.20, 6.30 | 23.3 to 23.9 GB |
| 4a6b84a2 | 194, 188, 186 | 4.51, 4.49, 4.43 | 2.3 to 2.4 GB |

Before the segments landed, 50,000 virtual slots took 263, 260 and 248 s at b37f4230, against 235, 218 and 221 s at 1c8ea52a. So a run without segments is
1.18 times slower than in 0.5.0, with its checkpoints.

A second comparison included the removal of that barrier, the background syncs and the tables for Ed25519. 1c8ea52a took 461, 357 and 359 ms a slot, and b7e3694d
195, 185 and 184, which is 0.51 times as long. Their CPU times were 6.84, 6.31 and 6.34 against 4.43, 4.31 and 4.29 core-seconds, or 0.68 times. Whole commands took
0.58 times as long. The three later changes thus gained about 2% of the wall time together, which is inside the range of the runs: the cores are the limit.

## The schedules in 0.6.0

The schedule sets the horizons. It changes only the speed.

| `run --schedule` | A node runs |
|---|---|
| `guided` (default) | As soon as it has every message that precedes its next send, and up to two slots ahead of the watermark |
| `conservative` | Only as far as the least latency of a message beyond the watermark |

On the guided schedule each host runs the virtual engine a few slots ahead. This *guiding run* supplies only the times at which each node receives
and sends. The live nodes compute every byte and timestamp. A fault command rewinds the guiding run, and the schedule is conservative until it has caught up.
A disturbed run stays conservative.

The watermark verifies the order, and no slot is checked or shown to clients before that. A message that differs from the guiding run is a defect of
slotsim. The run then replays on the conservative schedule, keeps its rows, and counts the event in `schedule_mismatch_count`.
