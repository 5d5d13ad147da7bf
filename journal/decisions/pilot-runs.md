# Pilot runs that calibrate the bids

## The problem

[Pilots](../bugs/figures/bids-collapse-for-proven-blocks.md) ran only if a proof could be late. With small and early proofs, builders bid as if certain for 16 MB
payloads that were always late. The pilots also took about 5 s of CPU time at 1,000 validators and 23 s at 4,000, printed nothing, and delayed Ctrl-C.

## Finding late payloads

| Option | Result |
|---|---|
| Always run the first pilot of the proving budget | Not built. It dropped `payload.overrides`, and its 12 slots contain a size of 1% of the blocks in only 11% of the runs. |
| A formula for the delivery time decides whether to measure | Not built. The formula for proofs has been wrong three times. |
| **Screen with the run's largest payload, then run a sample of its payloads** | Chosen. If all 8 blocks of the screening are proven, the scenario is unchanged, so `standard` keeps its results. |

The sample draws payloads in proportion to their size, so that rare large ones are in it, and the estimate weights them back. Each follows its two predecessors in the run.
Our first version always repeated them, which took 96 slots instead of 34 at a constant size.
The earlier estimate began at the smallest late payload. One small payload behind a large one would have lowered the chance of every block, so the step is now a least-squares fit.

## Payloads that are only sometimes late

We had estimated that a payload which is late in a quarter of its slots passes the screening in one run of ten. That assumed independent slots.
Under `whole` gossip the backlog grows for longer than 8 slots, so all 24 runs below passed. They have 22 validators, `time_scale = 3`, 200 slots and six seeds.

| Payload | Proven | Chance before | Chance now |
|---|---|---|---|
| 5 MB | 92 to 96% | 98 to 99% | 92 to 99% |
| 6 MB | 86 to 94% | 98 to 99% | 81 to 99% |
| 7 MB | 70 to 83% | 98 to 99% | 68 to 81% |
| 8 MB | 38 to 58% | 98 to 99% | 29 to 66% |

| Option | Result |
|---|---|
| A longer screening for every run | Not built. 64 slots would cost each run of 1,000 validators about a second. |
| **A second screening of 64 slots, if a payload or a proof used over half of its time in the first** | Chosen. Eight outcomes say little about a tail, but eight arrival times do. The payloads of `standard` use a sixth of their time. |

A sample of payloads of one size needs no extra predecessors, so it now has 96 payloads in the same 98 slots. That still left an error of up to 18 points at 8 MB, so [mixed outcomes now start a longer sample](../bugs/figures/late-bursts-outlast-payload-sample.md).

## Builders on different links

| Option | Result |
|---|---|
| Pilots for each builder | Not built. They cost 40 times as much in `standard`, and the errors of the estimates would decide who wins among equal builders. |
| Pilots for each class and region | Not built. `standard` has builders in several regions, whose mean latencies differ by under 1% of the slot. |
| A group wins every slot of its pilots | Not built. A rare winner's uplink would get a backlog that it never has in the run. |
| **Pilots for each class and band of latencies, in which other builders win up to three slots between two trials** | Chosen. A scenario with one group has the pilots that it had. |

The errors of the estimates then decided who wins among equal groups, so groups [share estimates that do not differ significantly](../bugs/figures/pilot-error-picks-winner.md).

## Bounding the cost

| Option | Result |
|---|---|
| Run the pilots with at most 1,000 validators | Not built. The budget depends on the hops and the sizes of the groups, so this would bring back wrong bids. Selections by index and committee sizes would not resolve either. |
| **Run fewer slots** | Chosen. Above 1,024 validators the lengths fall in proportion, to 4 slots for the screening and 32 for the budget. A run of 2,000 slots has the full lengths. |

These are CPU seconds of single runs of two slots with 200 kB payloads, on a busy machine. "Before" is a release build. The other columns are from a development build, which took 1.8 times as long for `standard`.

| Validators | No pilot | Screening only | All pilots before | All pilots now |
|---|---|---|---|---|
| 1,000 | 0.12 | 0.28 | 4.7 | 5.4 |
| 4,000 | 0.51 | 1.13 | 20.2 | 9.6 |

From about 8,000 validators on, the cost is bounded in slots, and not in seconds. The price is a less exact chance in short, large runs.

## Interrupts

An interrupt ends the current pilot after one slot. A new virtual run then ends after slot 0 without a checkpoint, which would hold uncalibrated bids for slot 1.
A run from a checkpoint ends with an error before it changes a file.

## The pilots in 0.6.0

The *proving budget* is the longest proving time with which a block is proven. A builder knows its proving time, and takes the budget
as normally distributed. Both engines measure it before the run, in *pilot runs* of virtual slots without faults.
So p is the share of such blocks that are proven, with a standard error of about 7 points where it is 50%.

- Every run first tries its largest payload for 8 slots. If a payload or a proof is late or uses over half of its time, up to 332 further slots follow.
- A run of over 1,024 validators and under 2,000 slots has shorter pilots, and so a less exact p. Setting `proving_budget` skips them, and so does the transport `host`.
- If large payloads were late in a pilot, p is lower for them. `proving_budget.late_payloads` holds their `min_size` and `probability`.
- p is at least 0.1% for the fastest builder, and for the others at least that times their relative speed. A block that nobody can prove is
  still built, for a bid near zero.

## The cost of the pilots in short runs

A sweep of `real-time-prover` with 100 slots spent 65% of its time in pilots, and a run with slots of 2 s had 1,135 slots of pilots for 80 of its own.

| Option | Result |
|---|---|
| **Share equal pilots among the runs of a process** | Chosen. The key is the hash of the pilot's settings, from which the workload and the economics are now removed. A run has the same result with and without the cache. |
| Share them among seeds | Not built. The seed places the builders, whose region changes the budget, and a run of a sweep would differ from the same run alone. |
| **Run the groups of builders in parallel** | Chosen. Each group runs in advance and fills the cache, and the sequential calibration then reads it. So the threads cannot change a result. |
| Split one pilot into parallel parts | Not built. Each part would start at slot 1 with the same proposers and winners, and would lose the backlog that the payload sample measures. |
| Estimate the budget from arrival times | Not built. It would need about a third of the slots, but the rule that turns arrivals into an outcome depends on the voting rule and the strategy. |
| **No pilot for `naive` builders** | Chosen. They never read the result. |
| **Omit the last pilot if its error cannot matter** | Chosen. It ends once the error shifts the expected number of proven blocks by less than that number's standard deviation between runs. Groups that may share an estimate need three errors to be that small. |

Our first version of the last option trusted the deviation that 32 trials show. With proofs of 1 MB only two or three of them lie near the budget, so it
was often zero, and three tests found chances that were 23 to 46 points too low. The error now assumes a deviation of at least a fifth of the delivery time.

These are CPU times on one thread of a busy machine. The new figures are from a development build, which takes about 1.15 times as long for `standard`.

| Case | 0.7.0 | After |
|---|---|---|
| `real-time-prover`, 200 validators, 100 slots, 4 penalties and 3 seeds | 35.6, 26.3 s | 13.5, 10.1 s |
| That sweep with a fixed budget, so without pilots | | 10.9 s |
| One run of it with 1,000 validators and 80 slots | 1 | 0.60 |
| 40 slots of 2 s at speedup 1; `whole`; 5% packet loss | 1 | 0.99; 1.15; 1.28 |

The pilots of the sweep are now within its noise, so only cheaper slots can shorten it further. The last row gained nothing. With slots of 2 s, a group that seldom wins
has 904 slots of pilots, because three slots separate its trials, and that one sequence also bounds the parallel time. Under packet loss, the screening and the
sample of payloads have 106 slots for a run of 40. Shorter ones would hide real differences between groups, and rare late payloads.
