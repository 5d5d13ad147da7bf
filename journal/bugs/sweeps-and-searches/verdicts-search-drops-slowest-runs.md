# Sweeps and searches left out the runs with the worst arrivals

**Found by.** A reading of the code and an independent test of verdicts, both by a model.

**Symptom.** `search` confirmed `block_p99_ms<200` from 3 of 16 runs, for a delay at which 14 of 16 runs of a sweep failed it.

**Cause.** A percentile among the arrivals that never happened had no value, like a metric that was not measured. Means and differences
averaged the other runs.

**Fix.** Such a sample is infinite, and a mean or difference that includes it has no value. A constraint on it fails, and a search for an
extreme [ranks the combination highest](search-maximum-omits-unknown-percentiles.md). The run's own cell stays empty.

**Where else.** The five arrival percentiles, paired and scaled differences, and both kinds of search share the code.

**Test.** `seed_with_an_unknown_arrival_percentile_leaves_the_mean_and_differences_unknown`. It was not run without the fix.

**Script.** The unchanged script passes, but skips its sweep, because it does not parse an interval. The search now gives [0.1s, 0.3s), not 20s.

**Cost.** One such seed empties a point's mean. A lower bound such as `block_p99_ms>200` failed there too [until a later fix](results-search-lower-bound-denies-solution.md), and a search for an extreme ends
with an error if its best combination has such a run.
