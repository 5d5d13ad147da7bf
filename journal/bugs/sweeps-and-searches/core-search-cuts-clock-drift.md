# A search cut a clock drift to its harmless start

**Found by.** An independent test of the core, by a model.

**Symptom.** A search of 5,000 slots ran 1,000, and confirmed under 5% of lost slots for a drift that loses 65%.

**Cause.** `choose_slot_count` took every fault without `slots` and `duration` as stationary, but the error of a `clock-drift` grows with each slot.

**Fix.** Such a drift prevents the cut, also if only a varied value adds it.

**Cost.** These searches run the whole scenario.

**Test.** `clock_drift_is_cut_only_if_it_restarts` in `crates/study/search/src/space.rs`. It was seen to fail without the fix.

**Superseded.** [The default cut is removed](t4core-search-cuts-length-dependent-metric.md), and `only_the_slots_option_shortens_the_runs` replaces the tests of its rules.
