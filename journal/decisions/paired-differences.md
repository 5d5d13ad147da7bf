# Paired differences in sweeps

## The problem

The first sweep of `docs/guides/sweeps.md` compares two voting rules. With 0.3.0, `frozen-only` lost slots in 9 of 9 runs and
`view-merge` in none, yet the means were 0.65 [0.00, 1.90]% and 0.00 [0.00, 0.49]% at the 60% deadline. The runs share their
seeds, and nothing used that.

## Options

The first column is the difference in lost slots at the 60% deadline on those runs: 39 events in 3 x 2,000 slots. Coverage is
from the paired series of `crates/study/sweep/tests/intervals.rs`, 1,000 trials each.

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
