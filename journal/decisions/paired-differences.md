# Paired differences in sweeps

## The problem

The first sweep of `docs/guides/sweeps.md` compares two voting rules. With 0.3.0, `frozen-only` lost slots in 9 of 9 runs and
`view-merge` in none, yet the means were 0.65 [0.00, 1.90]% and 0.00 [0.00, 0.49]% at the 60% deadline. The runs share their
seeds, and nothing used that.

## Options

The first column is the difference in lost slots at the 60% deadline on those runs: 39 events in 3 x 2,000 slots. Coverage is
from the paired series of `crates/study/sweep/tests/it/intervals.rs`, 1,000 trials each.

| Method | That difference | Coverage |
|---|---|---|
| Student's interval over the seeds' differences, times 1 + 1 / seeds | 0.65 [-0.60, 1.90] | Not measured alone; it gives no interval when all seeds agree |
| Slots matched, common events removed, the rest combined by the method of variance estimates recovery | Not recorded | 93.1% at 7.5 expected bursts of 8 slots |
| The same, with an unobserved burst of twice the observed length (chosen) | 0.65 [0.09, 1.23] | 95.0 to 100% of the difference on the drawn networks |
| That interval, read as one for all seeds | | 31 to 43% at a rate of 20% that varies by half between seeds (measured without the doubled burst) |
| That interval widened to contain Student's (also reported) | 0.65 [-0.60, 1.90] | 95.4 to 100% of the difference over all seeds |

- The obvious fix, a paired Student's interval, does not help here. One side is always zero, so pairing by seed removes no variance,
  and two degrees of freedom cost a factor of 5.7. Three seeds that agree in sign do so by chance once in four times.
- The 9 of 9 runs are not nine samples. The three deadlines lose mostly the same slots, and at 60% and 90% the counts are equal. Pooling
  over the other keys as if they were independent would triple the evidence falsely, so nothing is pooled.
- The information is in the slots. Matching them cancels what both runs have, such as a scheduled run of 25 no-ops.
- Slots say nothing about what a seed fixes, so no single interval both answers with three seeds and holds for all networks.
  We report two, and mark a difference with one asterisk for each that excludes zero. At a rate of 0.7% in bursts of two, the
  first excludes zero in 68% of trials with 3 seeds and the second in 18%; with 10 seeds both always do.
- The minimum burst of 8 slots stays, although it makes up most of the lower margin: the baseline may have bursts that these
  slots did not contain.
- No slot is both added and removed, so the two rates correlate negatively, and the margins are combined with the multinomial
  correlation. It matters near 50%, where the coverage is 96.9%.

## Baselines and memory

Each point is compared with the first value of each key, the others being equal. All pairs would be quadratic in the grid.
A run's events are kept as one bit a slot and metric, and only for one seed at a time.

## Varied keys as numbers

The page parsed labels with its own pattern, which knew neither `3s/12s` nor `64KiB`, and Parquet had them as text. Now
`quantity.rs` parses them once, with the scenario's parsers. The label alone does not decide the type: `2M` is a size or two
minutes, and `5ms` is a protocol time or a real-world latency that "12 s terms" must not scale. A list of keys would go out of date, so
the type is looked up in the scenario's JSON Schema.

## One assumption about bursts

With 100 validators the first sweep lost 0 [0, 0.061]% and 0.40 [0.26, 0.59]% of the slots, and the paired difference included zero. The means had the exact interval
of independent slots. The difference allowed for an unobserved burst of 8 slots in the baseline, which is 0.49 points.

Each point now has one model for each rate: bursts, rare events or rare absences. Its mean and its differences both use it. The added events are among the point's events
and among the baseline's other slots, so they are exact if either of those is rare and independent. Each side is decided alone, because a point with a partition is
usually compared with a baseline without one.

The two also disagreed on the length of the unobserved burst: once the observed length for a mean, and twice for a difference. Once had covered only 93.1% of the
differences, so both now have twice. That changes a mean only if its bursts exceed 4 slots:

| Rate, mean burst, seeds | Coverage and width before | After |
|---|---|---|
| 0.16%, 8, 1 | 99.6%, 0.75 | 99.6%, 1.07 |
| 2.5%, 25, 1 | 95%, 5.2 | 96.6%, 6.5 |
| 50%, independent, 3 | 99%, 2.99 | 99.6%, 2.99 |

On 24 paired series with at least one independent point, 1,000 trials each, the printed difference covers 95.2 to 100%. Two of the processes have bursts in one point only,
and one has bursts that its scenario hides. In no trial of any series were the means disjoint while the difference included zero, and the test requires that.
The difference of the first sweep is now +0.40 [0.24, 0.59].

## Rounding errors

Equal throughputs printed as `74999.999999999971 [74999.999999999898, 75000.000000000044]`, because each row was divided before the sum. The sum of whole bytes now comes
first. For every other source, figures that agree to one part in 10^10 count as equal, and a difference is rounded to that share of its operands.
