# Confidence intervals of rates

## The problem

A sweep gave every metric Student's interval over seeds. Eight scheduled no-ops in 10,000 slots printed as 0.08 ± 0.00%,
because all seeds agreed. A few events in one seed of three gave a negative `ci_low`, and one seed gave no interval.

## Options

All were run on the series of `crates/study/sweep/tests/intervals.rs`: 10,000 slots of a two-state Markov chain, 1,000 trials.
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
