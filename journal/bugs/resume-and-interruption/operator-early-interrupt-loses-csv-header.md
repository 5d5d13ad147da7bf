# An interrupt before the first slot cost `slots.csv` its header

Found by an independent test of the operator's tools, by a model.

**Symptom.** After Ctrl-C in a live run's first seconds, `resume` wrote and sealed a table without a header. `check` reported a
violation, and `report` failed.

**Cause.** The header was still in a buffer when the checkpoint read the file's length from the disk. `resume` kept 0 bytes, and
wrote a header only without a checkpoint.

**Fix.** The table is created with its header. A checkpoint takes each file's length and hash from its writer, after a flush.

**Test.** `changed_files::slot_table_has_its_header_before_the_first_slot` of `slotsim-results` failed without the fix. The
process test `changed_files::live_run_that_is_interrupted_before_its_first_slot_resumes_to_readable_results` was not run without
it.

**Cost.** None.
