# The studies' figures for 0.7.0

The fixes of 0.7.0 change the rows of [some kinds of run](../../CHANGELOG.md#results-of-060-to-run-again). A model therefore reran the commands of
`docs/guides/studies.md` with a release build of 899820fa, which took 160 minutes of CPU time. **No conclusion changed.** We did not isolate which fix moved which figure.

## Figures that changed

| Study | Figure | Before | 0.7.0 |
|---|---|---|---|
| Stake | Lost slots under `pareto`, with 5, 20 and 33 random validators down | 3.7, 67.3, 69.7% | 3.0, 67.5, 69.2% |
| Stake | The same with 20, 33 and 40% of the stake down | 17.3, 31.0, 91.0% | 18.7, 32.0, 91.0% |
| Samples | The interval at the default rate, with one sample | 15.12 [14.47, 15.77]% | 15.12 [14.26, 15.99]% |
| Samples | The interval at a rate of 1/4, with eight samples | 0%, without an interval | 0 [0, 0.049]% |
| Voting rules | Prover-killers that miss under `view-merge`, of 600 | 189 | 193 |
| Overload | No-ops of the arm `both` | 19 | 22 |
| Overload | No-ops of the arm `both under view-merge` | 31 | 30 |

The release of 0.6.0 (95ea3d63) reproduced the earlier figures of the first five rows. Those of the overload came from a development build before that release, so their change may be older than 0.7.0.

- The lost slots with equal stakes are the same.
- All twelve means of the false acceptance are the same, and all their intervals are wider.
- The four further misses are at delays of 100 and 125 ms. The prover-killers cause as many no-ops as before in each of the twelve runs.
- The overload's lost slots are the same. The 31st no-op under `view-merge` had been an honest block, and now only the 30 attacked slots are no-ops.

## Figures that stayed

| Study | What was compared |
|---|---|
| Throughput, heavy tail, rare no-ops, latency, proof systems, coalition, free option, payload deadline, growing penalty | Every mean and interval of the plot. These plots were exported again, as were those of the stake and the samples. |
| Arrivals | The plot and `arrivals.parquet` are equal byte for byte. |
| Sensitivity to the network | The four figures of the guide |
| The strategy `simple` | One withheld payload still halts the published rule and `frozen-only`, in all three seeds. |

## Studies that were repeated in part

There was no time for all their points, so their plots stayed those of 0.6.0 until [the second rerun](#the-second-rerun).

| Study | Points that ran | Result |
|---|---|---|
| Observation deadline | The 2025 prover at 75% and 95% | The same means and intervals |
| Voting rules | All 16 points of `view-merge` | No lost slot and no accepted late proof, as before |
| Voting rules | The other three rules at 50 ms with one seed, without `split 80%` | They agree with the guide's statements. |
| Payload modes | All nine points with 2 MB, and `segmented` and `sampling` with 4 MB released at 70% | The guide's table and the plot's means are the same. The intervals of 0% and 100% are 1.2 points wide, and the plot's 9.4. |

The payloads of 8 and 16 MB did not run. They overload the links, so they are the likeliest points to have changed, and with them the statement that `whole` makes half of the honest blocks no-ops at 16 MB.

## A later fix

78e01364 changed the repair of stripes beside large proofs after this rerun. With a release build of de790e60, which contains it, the studies of the proof systems and of the throughput
have the same `means.csv` apart from the CPU time, and `arrivals.parquet` is the same. The other studies with proofs of 300 kB, such as those of the deadline, the network and the heavy tail, were not repeated with it, nor was the overload.

## The second rerun

A model then reran every command with a release build of a5066292, the last commit that changes the rows of runs that are not forks. The guide has
these results. We did not isolate which fix moved which figure.

| Study | Figure | Before | a5066292 |
|---|---|---|---|
| Overload | Lost slots and no-ops of the arm `overload` | 1, 0 | 0, 1 |
| Overload | No-ops of the arm `both` | 22 | 18 |
| Voting rules | Slots that `frozen-only` loses to prover-killers at 100 and 125 ms | 5.8, 1.3% (0.6.0) | 5.0, 0.3% |
| Voting rules | Slots that it loses at 125 ms in `split 0%` and `split 80%` | 4.8, 19.7% (0.6.0) | 5.0, 19.5% |
| Voting rules | Late proofs that `view-merge-unsigned` accepts at 125 ms in `split 0%` | 4.8% (0.6.0) | 5.0% |
| Payload modes | Proven blocks of an honest builder under `whole` at 8 MB | 98.3% (0.6.0) | 98.7% |
| Payload modes | Proven blocks under `whole` at 16 MB, of an honest builder and of one that serves 20% | 53, 61% (0.6.0) | 50, 57% |

**One conclusion became weaker.** The guide said that only the overload and the attack together make no-ops. The overload alone now makes one, in slot 17 of seed 102.

The guide also said that `committee` does as well as `view-merge`. That holds for lost slots and late proofs, but `committee` turns 57% of the even splits into no-ops,
as it did in 0.6.0. The guide now says so.

Every other figure of the guide is the same, and `view-merge` still loses no slot in 2,400 attacks. All plots were exported again,
with the SVG button of each report in a window 1,280 pixels wide. Only those of the voting rules and the payload modes differ in more than the version and the build.
