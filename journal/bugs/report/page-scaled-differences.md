# A sweep showed false differences in 12 s terms

An independent test of the reports in a browser, by a model, found it. Over `timing.slot=1.2s,2.4s,12s`, two means of 1,883 ms had a significant difference of +1,695 ms, also in the exports.

**Cause.** The page multiplied the difference of the recorded times by the factor of one point. The baseline has another slot length, and no factor is right.

**Fix.** `SweepResults` has `scaled_differences`, for which each run is scaled before the subtraction. The same Rust code computes both kinds of interval, and the page only selects one.

**Where else.** Means, runs and labels have one slot length each. `differences.csv` and `diff` are never scaled.

**Test.** `browser/sweep-facts.test.mjs` recomputes the mean, the interval and the count of higher pairs from the scaled runs. It fails with 0.4.0. The bug has no script.

**Cost.** None.
