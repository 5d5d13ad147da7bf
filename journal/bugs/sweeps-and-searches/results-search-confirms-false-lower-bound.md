# A search confirmed a lower bound that no run reached

**Found by.** An independent test of research results, by a model. No release has the bug.

**Symptom.** `proof_p99_ms>5000` was confirmed at a delay of 2,200 ms, where 13 of 16 runs measured about 2,470 ms.

**Cause.** [An earlier fix](results-search-lower-bound-denies-solution.md) ranked an unknown percentile above every threshold. In the other 3 runs it was unknown only because the run ended before its last proofs arrived.

**Fix.** Such a sample is censored. Its lower limit is the same percentile of the measured arrivals, and it decides only thresholds below the mean with these limits. The latest measured arrival would be a higher limit,
but a false one if the end of the run cut off earlier arrivals. For a lower bound, the exploration first bisects before an undecided unknown value, and then after it.

**Where else.** An upper bound failed at such a value, and is now undecided too. A search for an extreme and a sweep report no figure for an unknown mean.

**Tests.** `unknown_percentile_decides_only_thresholds_below_its_lower_limit` and `unknown_percentile_fails_no_upper_bound_above_its_lower_limit`, which do not compile without the fix. The first replaces
the test of the earlier fix, which required the false confirmation. The script passes with `(2100ms, 4800ms]`, and so do those of the two earlier bugs.

**Cost.** The interval spans the undecided values. 0.4.0 gave `(4700ms, 4800ms]` by leaving out the missing arrivals. The search of the script takes 784 runs.
