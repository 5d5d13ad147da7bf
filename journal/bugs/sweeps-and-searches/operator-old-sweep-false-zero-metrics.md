# An old sweep showed 0 for metrics that were never measured

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** `report` on a sweep of 0.2.0 gave a difference of 0 lost payloads instead of 18.

**Cause.** A field that an earlier summary lacks is read as its default.

**Fix.** The three metrics of later fields are empty for earlier format versions, in `diff` too.

**Tests.** `metric_that_an_earlier_version_did_not_measure_has_no_value`. The finder's script passes.

**Cost.** None.
