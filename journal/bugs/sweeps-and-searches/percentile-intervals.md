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

**What remains.** The differences of `builder_profit_per_slot` covered 82% in the finder's resampling of 10 seeds, because a few valuable blocks decide them. The manual says so.

**A wrong first try.** Equal differences had no interval, and so no asterisk. Giving all of them an interval without width made 78 of 80 intervals of `[0, 0]` miss a tiny true
difference, so differences that are all zero still have none.
