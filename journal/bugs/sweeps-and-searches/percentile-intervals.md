# The 95% intervals of p99 metrics covered 64 to 84%

**Found by.** A model that compared each metric with values of its own.

**Cause.** They were Student's intervals over the runs' percentiles. If about 1% of the slots are slow, as in `standard`, a run's p99 takes one of two values, and
three seeds often agree by chance.

**Fix.** Each run also gives its times at nine ranks around the percentile, which are the normal scores of the binomial error of that rank. Only slots count as
independent. The interval contains Student's at each rank. A difference subtracts equal ranks.

80 sweeps of three seeds, with 16 validators, 500 slots, 1% `slow-builder` and 1% `omit-proof`. A miss excludes the mean of all 240 seeds, so 4 are expected.

| Metric | Misses before | Misses after | Median width before, after |
|---|---|---|---|
| `block_p99_ms` | 29 | 0 | 253, 300 |
| `payload_p99_ms` | 21 | 0 | 242, 286 |
| `time_to_save_p99_ms` | 23 | 0 | 2,128, 2,512 |
| `proof_p99_ms` | 5 | 0 | 276, 520 |
| Its difference from 0.7% `slow-builder` | 13 | 0 | 158, 402 |
| `payload_p50_ms` | 9 | 4 | 26, 31 |

**Option not taken.** Inverting the interval of a rate gives an interval for the percentile of all slots together. That is not the mean of the runs' percentiles, which the tables show.

**The ranks were too close.** The outermost ranks were 1.59 standard errors away, and one lost slot delays several saves. We resampled 150 seeds of 10 validators and 500 slots,
500 times with three seeds each. Each cell is the coverage of `time_to_save_p99_ms`:

| `omit-proof` | 1.59 | 1.96 | 2.58 | 3 |
|---|---|---|---|---|
| 0.15% | 91% | 99% | 97% | 99% |
| 1%, the only rate tested before | 100% | 100% | 100% | 100% |
| 2% | 78% | 93% | 99% | 100% |

On synthetic runs with bursts of two slots, 3 covered only 93.8%, so the ranks now span 3.5 standard errors.
The cost is width. With 3 and at 0.15%, the median interval grew from 78 to 2,194 ms, because it now contains both values that a run's p99 can take.

**Differences of profits** have [their own method](../../decisions/intervals.md#differences-of-profits).

**A wrong first try.** Equal differences had no interval, and so no asterisk. Giving all of them an interval without width made 78 of 80 intervals of `[0, 0]` miss a tiny true
difference, so differences that are all zero still have none.
