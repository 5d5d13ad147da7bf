# The hosts did not record the end of a run with unsaved slots

**Found by.** An independent test of the operator's tools, by a model. Version 0.6.0 continued such a run too.

**Symptom.** A run reached its end while finality was stalled. Its manifest said `complete`, but no host wrote `complete.json` or removed its checkpoints.
`resume --bundle` then ran the end again, and changed about 170 files of the finished run's hosts.

**Cause.** The coordinator took the summary's `complete` for the end of the run. That field also requires that every slot is saved.

**Fix.** The coordinator reads the manifest's state, as `resume` does. A sweep reads the same field, but only to omit a line of progress after an interrupt.

**Test.** `host_restart::host_records_the_end_of_a_run_with_unsaved_slots` was seen to fail without the fix, and passed 20 of 20 times under load with it.

**Cost.** The coordinator reads one more small file at the end of a run.
