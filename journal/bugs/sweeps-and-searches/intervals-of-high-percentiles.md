# A sweep's intervals for high percentiles cover less than 95%

**Found by.** An independent comparison of the results with theory, by a model.

**Symptom.** We ran 80 sweeps of three seeds, with 16 validators, 500 slots, and `slow-builder` and `omit-proof` at 1% each. Four intervals should exclude the mean of all
240 seeds. It was 29 for `block_p99_ms`, 23 for `time_to_save_p99_ms` and 21 for `payload_p99_ms`. Without faults it was 13 for the last.
In resamples of 300 seeds of another scenario, the interval of a paired difference covered 42% for `proof_p50_ms` with 30 seeds, and 82% for `builder_profit_per_slot` with 10.

**Cause.** Student's interval assumes normal runs. A run's p99 is bimodal if an event with a probability near 1% decides it. The existing tests measured the coverage only of rates.

**Test.** `interval_of_a_high_percentile_covers_its_mean` is expected to fail.

**Fixed** as [percentile-intervals.md](percentile-intervals.md) describes.
