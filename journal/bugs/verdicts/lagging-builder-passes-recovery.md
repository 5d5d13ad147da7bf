# A builder that never regained its state passed the recovery check

**Found by.** A model that read the checker.

**Symptom.** None was seen in a run. A restarted builder with every record and no execution state counted as caught up.

**Cause.** `check_final_records` compared only records, and whether a validator signs.

**Fix.** Such a builder makes recovery incomplete, and a live run uses its extra slots to wait for it. It is no violation, because the time of a
replay grows with the history.

**Test.** `builder_that_never_regains_its_state_leaves_recovery_incomplete`. It was not run without the fix.

**Cost.** None.
