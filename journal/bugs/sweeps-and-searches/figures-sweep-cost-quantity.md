# A sweep's tables had the wrong number for a varied cost

**Found by.** An independent test of research results, by a model.

**Symptom.** With slots of 6 s and a speedup of 1, `prover.cost=3s/12s` ran as 3,000 ms, and was 1,500 ms in the Parquet tables and the report.

**Cause.** The sweep scaled every such time with the slot. The scenario scales costs, verification times and the clock skew with the speedup.

**Fix.** `Settings::has_physical_times` names those keys. The tables, the report and the ranges of a search convert their labels with it.

**Cost.** None.

**Test.** `varied_cost_has_the_value_that_ran` in `crates/study/sweep/tests/sweep.rs`, and `range_of_costs_in_mixed_units_follows_the_speedup` in `crates/study/search/src/space.rs`. They were seen to fail without the fix.
