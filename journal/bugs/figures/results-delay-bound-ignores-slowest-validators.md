# A slower network had fewer slots over the delay bound

**Found by.** An independent test of research results, by a model.

**Symptom.** At 1 Mbit/s every block was a no-op, and 5% of the slots were reported over the bound.

**Cause.** Percentiles covered only the validators that reported an arrival, and the slowest report none.

**Fix.** A running, honest validator without an arrival of a published item ranks last. A percentile among those is empty, as the time to
save already was. The delay then is a lower limit, so that the slot counts against the bound. Lower limits in the percentiles were rejected:
a network that delivers nothing would still have ranked above one that delivers after 3 s.

**Where else.** Proofs, blocks and the pooled metrics of sweeps and `diff` follow the same rule. A mean over seeds leaves out a run without
a value, as for every metric. The means of `nodes.csv` are defined over the items that arrived, and stay so.

**Test.** `running_validator_without_an_arrival_ranks_last`. The fuzzer's `fits_percentiles` now allows an empty percentile, but only if too
few validators reported an arrival to determine it. At first, down and Byzantine validators could explain an empty percentile. Now
`missing_arrivals`, which counts neither, must cover the empty percentiles of all unmarked rows together
(`down_validators_explain_no_empty_percentile`). The tests were not run without the fix.

**Script.** The unchanged script passes.

**Cost.** The run directory has format 4, and more cells can be empty.
