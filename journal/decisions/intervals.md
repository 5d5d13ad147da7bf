# Confidence intervals of rates

## The problem

A sweep gave every metric Student's interval over seeds. Eight scheduled no-ops in 10,000 slots printed as 0.08 ± 0.00%,
because all seeds agreed. A few events in one seed of three gave a negative `ci_low`, and one seed gave no interval.

## Options

All were run on the series of `crates/study/sweep/tests/it/intervals.rs`: 10,000 slots of a two-state Markov chain, 1,000 trials.
Each cell is the coverage, and the mean width in percentage points. Each column adds one thing to the one before, except
the second, which replaces the first.

| Rate, mean burst, seeds | Student over seeds | Clopper-Pearson on slots | Counted in bursts, joined with Student | One more burst of 4 | Of 8 (chosen) |
|---|---|---|---|---|---|
| 0.002%, independent, 3 | 44%, 0.009 | 97%, 0.016 | 99.8%, 0.017 | 99.8%, 0.051 | 99.8%, 0.100 |
| 0.08%, independent, 1 | No interval | 97%, 0.12 | 98%, 0.15 | 99%, 0.21 | 99%, 0.34 |
| 50%, independent, 3 | 96%, 2.2 | 95%, 1.1 | 99%, 2.3 | 99%, 2.3 | 99%, 2.3 |
| 0.04%, 8, 3 | 68%, 0.17 | 35%, 0.04 | 68%, 0.19 | 99.8%, 0.20 | 99.8%, 0.22 |
| 0.16%, 8, 1 | No interval | 37%, 0.15 | 77%, 0.68 | 81%, 0.71 | 99.6%, 0.75 |
| 0.16%, 8, 3 | 90%, 0.48 | 38%, 0.09 | 93%, 0.52 | 93%, 0.52 | 94%, 0.52 |
| 2.5%, 25, 1 | No interval | 25%, 0.61 | 95%, 5.2 | 95%, 5.2 | 95%, 5.2 |

- Clopper and Pearson's interval is the usual answer to rare events, and it is the worst one with bursts.
- Ten batches of each run measure the dispersion, and dividing both counts by it counts bursts. Batches are used, and not
  lengths of consecutive events, because a partition loses some slots of a period and not all. The dispersion is multiplied
  by the square of Student's quantile over the normal one, since nine degrees of freedom estimate it.
- That still failed where a run has no burst, or only a short one: nothing in such a run says how long bursts are. No
  method can hold there without an assumption. Ours is one more burst of at least 8 slots. It makes the limit for no events
  eight times wider, and costs nothing from a few hundred events on. Longer bursts are covered once about ten are expected.
- Slots within a run say nothing about what its seed fixes, so the interval is widened to contain Student's.

## Few seeds

With two seeds and a rate that is uniform over seeds, the coverage was 92.9%, and the test's floor was at first lowered to
match. That is Student's own coverage for two uniform values, 1 - 1 / (12.706 + 1); 95% needs a quantile of 19. Multiplying
Student's margin by 1 + 1 / seeds gives 19.06, and fades as the mean becomes normal. It covers 95.2, 96.4, 95.5 and 95.6% with
2, 3, 4 and 10 seeds, and the floor is 93.6% again for every series. The cost is up to a third more width with three seeds:
2.99 points instead of 2.3 at a rate of 50%. The table above is without this factor.

## Differences of profits

One no-op costs a whole block value, so a few slots decide a difference of profits, and most seeds may have none. Student's margin is now combined in quadrature with
that of 3.69 unobserved no-ops, the upper limit of a Poisson count of 0. Each has the root mean square of the run's block values.

The coverages are from 2,000 resamples of 150 seeds, with 10 validators and 500 slots. Each cell is for 3, 10 and 30 seeds.

| Difference between the arms | Student | With the unobserved no-ops | Growth of the mean width |
|---|---|---|---|
| 0.03% `withhold-proof` | 38, 77, 86% | 100, 100, 100% | 3.3, 2.3, 1.5 times |
| 0.3% `withhold-proof` | 91, 93, 94% | 99.6, 96, 95% | 1.2, 1.1, 1.05 times |
| 2% against 1% `omit-proof` | 95, 95, 95% | 100, 99, 97% | 1.3, 1.3, 1.1 times |

## Rare independent events

The unobserved burst made the limit for no events eight times the exact one. Student's interval over three seeds doubled that for five events.

The data alone cannot exclude bursts: with no event it says nothing, and three isolated events still allow a mean burst of 3.4 slots.
So the scenario must give no cause for them, and the data must not contradict that. The interval is then Clopper and Pearson's, up to a rate of 1%.

Its price is that it holds only for the networks that the seeds drew. A rate that varies between seeds is detected only if the variation exceeds that of the counts.
A search promises a verdict for all seeds, so it keeps the wider interval.

## What remains

The interval is conservative for a scheduled fault, which it cannot tell from a random burst.

## The intervals and their coverage in 0.6.0

Every interval is at 95%, lies within its metric's range, and is printed as `mean [low, high]`.

| Metric | Interval |
|---|---|
| Rare outcomes of independent slots | Clopper and Pearson's exact interval, over the slots of all seeds. |
| Other percentages of slots | Clopper and Pearson's, counted in bursts: the variance between ten consecutive parts of each run gives the burst length. Each limit allows for one more burst, of at least 8 slots. With several seeds it is widened to contain Student's interval, whose margin is multiplied by 1 + 1 / seeds because runs need not be normal. |
| Percentiles of times | Student's, over seeds. It is widened to contain Student's at each rank that the percentile could have among other slots. It is empty with one seed. |
| All others | Student's, over seeds. It is empty with one seed, or if all seeds agree. |

An outcome is *rare* if it, or its absence, has at most 1% of the slots. Slots count as *independent* under both of these conditions:

- The scenario has only builder faults, and no workload file in sequence, `[transactions]` or `protocol.noop_target`.
- The events do not cluster in adjacent slots, in a part of a run or in some seeds. Each is tested at the 1% level.

With no event in *n* slots the upper limit is 3.69 / *n* for independent slots, and otherwise 29.5 / *n*.
The exact interval, and any interval from one seed, holds only for the networks that the seeds drew. Differences and searches always allow for bursts.
A scheduled fault counts like a random burst of its length, even though every seed has it.

`cargo test -p slotsim-sweep --test intervals -- --nocapture` measures the coverage on seeded series, 1,000 trials each,
so with a standard error of 0.7 points:

| Series of 10,000 slots | Seeds | Coverage |
|---|---|---|
| Independent events, 0.002 to 99.97% | 1 to 10 | 98.2 to 100% |
| Bursts of 8 slots on average, 0.04 to 40% | 1, 3 | 95.0 to 99.8% |
| Bursts of 25 or 100 slots, at least ten expected | 1, 3 | 94.5 to 99.4% |
| A rate that varies by 50% between seeds | 2 to 10 | 95.2 to 99.6% |

No interval can allow for long bursts that the runs were too short to contain.

| Interval | Holds for | Method for percentages of slots |
|---|---|---|
| `ci_low`, `ci_high`, which is printed and plotted | Longer runs on the networks that these seeds drew | Events that both runs have in the same slot cancel. The added and the removed events each get the interval in bursts, with an unobserved burst of twice the observed length, and the two margins are combined. |
| `all_seeds_ci_low`, `all_seeds_ci_high` | The mean over all possible seeds | The first interval, widened to contain Student's over the seeds' differences, as for a mean. It needs two seeds. |

For other metrics both are the interval of a mean, over the seeds' differences. It has no width if all seeds agree on a difference.
For profits it also allows for a few no-ops that no seed had. A printed difference has one asterisk for each interval
that excludes zero. With one asterisk, add seeds before you generalize to other networks: three are rarely enough.

The test of the intervals above also measures these on paired series of 2,000 slots, with rates of 0 to 99.9%, bursts of up to 25
slots on average, rates that vary by 50% between seeds, and 1 to 10 seeds. The first interval covers 95.0 to 100%, and the second 95.4 to 100%.
