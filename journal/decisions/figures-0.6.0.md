# The studies' figures for 0.6.0

The fixes of the committee's sample, other seeded draws, the bids, `lazy_degree`, the delays without clock skew and the intervals of percentiles can
change every figure of `docs/guides/studies.md`. A model reran what fitted in 22 minutes on six shared cores, with a release build of c6545343 and the guide's
commands. Seeds 104 to 110 of the overload ran only the arms `overload` and `both`. We did not isolate which fix moved which figure.

## What was rerun

Study 2 took 75 minutes of CPU time, the overload 4 at 2 MB and 10 at 6 MB, and its seeds 104 to 110 another 13.

| Figure | 0.5.0 | Now |
|---|---|---|
| Study 2: slots that `view-merge` loses in 2,400 attacks, and its prover-killers that miss | 0, and 189 of 600 | The same |
| Slots that the published rule loses in 150 even splits at 125 ms | 2 | 0 |
| Even splits that `committee` turns into no-ops | 55% | 57% |
| The other 23 cells of the table | | The same |
| Overload at 2 MB, attack alone and both causes: no-ops under `view-merge` | 13, 12 | 14, 14 |
| Lost slots under `frozen-only` | 23, 23 | 19, 19 |
| No-ops under `frozen-only` | 18, 19 | 20, 23 |
| Longest proof delay (ms) | 230, 339 | 234, 349 |
| Overload at 6 MB, the four arms in the guide's order: lost slots | 0, 0, 0, 0 | 1, 0, 1, 0 |
| No-ops | 0, 0, 17, 30 | 0, 0, 19, 31 |
| Longest proof delay (ms) | 1,431; 412; 1,827; 1,451 | 1,406; 408; 1,323; 1,299 |
| Attacks that miss without the overload | 23 of 30 | The same |
| Lost slots of seeds 101 to 110, overload alone and both causes | 1, 0 | 1, 4 |
| First row of the sensitivity table of study 1 | 17.7, 3.0 | The same |

The three plots of study 2 were exported again.

## Conclusions that changed

- The published rule no longer loses a slot in study 2, so only validity separates it from `view-merge` there. The new 0 lies within the old interval.
- At 6 MB, both causes now lose more slots than the overload alone, where they lost fewer. Seeds 107, 108 and 110 each lose one more, and no seed loses fewer.
  A two-sided sign test gives p = 0.25, so the guide still does not claim that the attack adds lost slots. More seeds would settle it, at 2 minutes of CPU time each.
- The 31st no-op under `view-merge` is an honest block: slot 28 of seed 102, with the reason `payload-late`.

## The other studies

A later rerun followed the screening for late payloads, the fixes of the sync and of silent roots, and the wider intervals. Studies 1, 4 and 5 ran before e9c3a69c, which
changes only runs in which consecutive payloads have equal sizes. Study 3 and seeds 101 to 103 of the overload ran after it.

| Figures | Result |
|---|---|
| Study 1, with its `ideal` column and all nine rows of its sensitivity table | Every mean in the guide is the same. One interval moved by 0.1 points. |
| Studies 4 and 5, and both tables of the overload | The same |
| Study 3 under `whole` at 8 MB: p99 (ms) | 1,234 instead of 1,270 |
| The same at 16 MB: p99, and proven blocks of an honest builder and of one that serves 20% | 2,547, 53% and 61% instead of 2,607, 51% and 58% |
| The intervals of its p99 | Up to 13 times as wide. With 100 slots a run, their upper limit is close to the slowest arrival. |

No conclusion changed, and all six plots were exported again. Seeds 104 to 110 of the overload were not run again.
Study 3 took 120 minutes of CPU time on a development build, against the estimate of 45 below. About half went to the nine runs of `whole` at 16 MB, whose backlog a pilot of 6 slots does not show.

## What the first rerun left out

| Figures | Estimated CPU time | What is known |
|---|---|---|
| Study 3 | 45 minutes, from a pilot of 6 slots a point | It is the likeliest to move. Its p99 intervals have the old, narrower method, and A2 has changed under `sampling`. |
| Study 1 with its `ideal` column | 70 minutes, from the first row of its sensitivity table | That row is unchanged. |
| The other eight rows of that table | 8 minutes or more | |
| Study 5 | 20 minutes | Penalties of 0% and 50% at a volatility of 77% gave the guide's figures on a build with the corrected bids. |
| The plot of study 4 | 50 minutes, at the cost of a slot of study 1 | The study ran again after [the fix of the bids](../bugs/figures/bids-collapse-for-proven-blocks.md), with an unchanged table of no-ops. |

Three later commits change the simulation, and no figure was checked against them: 65811d79 (modelled states), 244ff4e8 (A2 under `sampling`) and
1d92f18c (late payloads in the builders' chance). The last can move the bids of studies 3 and 4 and of the overload.
