# A sweep never wrote the report of a run that was cut off at its end

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** After a power cut during the write of a run's `report.html`, the repeated sweep exited with 0, and that run had no report.

**Cause.** A run is complete before its report exists, and a sweep skips complete runs.

**Fix.** The command that writes the sweep's tables also writes each missing report, under the lock of its run. A failure is a warning.

**Where else.** `resume` of a complete run and every repeat of a finished sweep already write their own reports again.

**Test.** `repeat_writes_the_report_of_a_finished_run_that_has_none` fails without the fix. The power cut that showed the bug passes.

**Cost.** None.
