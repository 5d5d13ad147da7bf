# Searching for a limit

## The problem

"The earliest deadline with under 0.1% no-ops" took a series of sweeps, each chosen by looking at the last. Such a series has no valid
interval, because the values and the moment to stop both depend on the data. The target was one command within five minutes on 32 cores. At
11 ms a slot, that is about 870,000 slots.

The question as asked has no answer on `standard`. With 10 validators, its faults caused 1.93% no-ops even at a deadline of 95%. The search
says so after 115,000 slots, and the new metric `fault_free_noop_percent` expresses what was meant.

## Why the interval is valid

The exploration may be as careless as it likes, because none of its runs enters the result. The confirmation works in rounds. Round r, counted
from 0, tests at most two values on seeds that nothing has used before, so the choice of those values is independent of their runs. The round gets
the share 1 / ((r + 1)(r + 2)) of the 5%, and these shares sum to 1. A round divides its share equally among its values and among a fixed schedule of
seed counts: 16, 48, 144 and so on. A value can be wrong in only one direction, so the union bound limits the probability of any wrong verdict to 5%.
Each test is the interval of [intervals.md](intervals.md), with its assumption about bursts. Monotonicity turns the two verdicts into an interval.

## Options

The figures are from `cargo test -p slotsim-search --test algorithms -- --nocapture`: 200 searches of 70 values on seeded series, with runs of 5,000
slots. The rate falls by a factor of 1.9 a step, as the standard prover's tail does for each 1% of the slot. The last column is a rate that equals
the threshold at every value, where every verdict is wrong. Each row changes one thing.

| Design | Covered | Width in steps, median and p90 | Slots, median and p90 | Wrong verdicts |
|---|---|---|---|---|
| Every test at 95% | 200 | 2, 4 | 295,000, 495,000 | 36 of 200 |
| The tests share the 5% | 200 | 2, 4 | 415,000, 515,000 | 1 |
| After an undecided value, step outward by half of the undecided span, not all of it | 200 | 2, 3 | 415,000, 515,000 | 1 |
| The exploration accepts short runs without any event (chosen) | 200 | 2, 3 | 395,000, 475,000 | 1 |

The first row shows that coverage on a steep curve cannot expose an invalid method. Only the flat curve does, so it is a test.

The chosen design on harder series, each covered in 200 of 200:

| Series | Width | Slots |
|---|---|---|
| The rate varies by 90% between seeds | 2, 3 | 415,000, 615,000 |
| Bursts of 8 slots | 3, 5 | 635,000, 855,000 |
| Short runs show 30 times the true rate | 2, 2 | 1,075,000, 1,215,000 |
| The rate falls by only 1.1 a step | 6, 9 | 1,155,000, 1,360,000 |

On the engine, `standard` with 40 validators and 4 builders gave (26%, 28%] after 500,000 slots with the second row's design. The rates were
0.248% [0.179, 0.316] and 0.078% [0.064, 0.099].

Two designs were rejected without a measurement. Confirming on many short runs would fill the cores more evenly, but it changes the question: the
25 scripted no-ops of `standard` are 0.5% of 5,000 slots and 5% of 500. A run is therefore the whole scenario, unless `--slots` shortens it. Fitting a curve through all
trials would use the data better, but its interval would hold only if the tail had the fitted shape, and measured provers promise no shape.

Batches have 16 or 32 runs on any machine, so the result does not depend on the thread count. A batch of 16 leaves half of 32 cores idle.

## The worst attack

An attack's effect is often flat with cliffs, so a gradient is of no use. A Latin hypercube, three generations around the best points and a
final among eight came within 15% of a synthetic peak in 189 of 200 searches, with 192 of 7,803 combinations. The winner of many noisy runs is
overrated, so its reported mean comes from new seeds. That interval covered the true rate in 197 of 200.

## The procedure in 0.6.0

1. The *exploration* bisects the range with short runs, and lengthens them for a value that is close to the threshold.
2. The *confirmation* tests the values on both sides with full runs on new seeds. It adds seeds until each value's interval excludes the
   threshold. If a value reaches `--seeds` first, it is undecided, and the search tests one further out.

All tests of the confirmation share one error probability of 5%, so their printed intervals are wider than
a sweep's. The search assumes that the metric crosses the threshold once within the range. A value fails if no run has
the metric, and a metric that is equal in all runs is taken as exact, unless it is a percentage of slots.

Half of the candidates cover the ranges evenly, and the others are drawn ever closer to the best ones. The eight best are compared on
four more seeds. The winner then runs on new seeds, which give the reported mean and its 95% interval. `--minimize METRIC` finds the lowest mean.

The default step is a round number that divides the range into 40 to 100 steps, and is at least 1 for an integer key. A range has at most
100,000 steps, and both ends must be valid values. With `--subject-to`, list values in ascending order. After a selector such as
`random:`, a range holds either counts of nodes or shares, and one that mixes them is refused.

An arrival percentile is unknown if it falls among the validators without an arrival. The search then knows only that it is at least the observation deadline, which may leave a value undecided.
Under `sampling`, choose a threshold below that deadline for `payload_p50_ms` and `payload_p99_ms`. A search for an extreme ranks an unknown percentile highest, and exits with 3 if the best combination has one.
