# A search cut a scenario before the recovery from its fault

**Found by.** An independent test of the core, by a model.

**Symptom.** With a crash in every 1,000th of 10,000 slots, a search measured 0.10% of lost slots and confirmed `lost_percent<0.25`. The scenario loses 0.37%.

**Cause.** The default cut ended with the fault's period, so the recovery was in the extra slots, which have no rows.

**Fix, test and cost.** [The default cut is removed](t4core-search-cuts-length-dependent-metric.md). Its test includes this fault.
