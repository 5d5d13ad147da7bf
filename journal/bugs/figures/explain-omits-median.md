# `explain` omitted a known median

**Found by.** A review of the changes since 0.4.0, by a model.

**Symptom.** It printed "reached 6 validators" without a time, although the row had a median.

**Cause.** The text needed both percentiles, and the 99th can be unknown.

**Fix.** It prints each known percentile, as the report does.

**Test.** `delivery_has_every_known_percentile`. It does not compile without the fix.

**Cost.** None.
