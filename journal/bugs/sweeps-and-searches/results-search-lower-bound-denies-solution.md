# A search denied that any value satisfies a lower bound on an arrival percentile

**Found by.** An independent test of research results, by a model.

**Symptom.** `proof_p99_ms>500` had no solution among delays of up to 6 s, but the solution 200 ms among those of up to 4 s. No release has the bug.

**Cause.** An unknown percentile leaves no mean, and a value without a mean failed every constraint. The bisection therefore moved away from the solution.

**Fix.** An unknown percentile ranks above every threshold, in the exploration and in the confirmation. The table shows it as `unknown`, with its number of runs.

**Where else.** A search for an extreme already ranked it so. A value without any sample, or with an incomplete run, still fails.

**Test.** `unknown_percentile_satisfies_a_lower_bound_and_fails_an_upper_bound` failed without the fix, and [a later fix](results-search-confirms-false-lower-bound.md) replaced it. The script passes.

**Cost.** One such run decides a value, as it already did for an upper bound.
