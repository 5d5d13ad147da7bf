# Damage to `slots.csv` during a run was sealed as the result

Found by an independent test of storage, by a model.

**Symptom.** After a flipped bit, a truncation or an editor's save, `run` and `check` exited with 0 for a wrong table.

**Cause.** The seal, the Parquet table and the checkpoints all took the files as they were read back.

**Fix.** `AppendedFile` hashes what the run writes to `slots.csv`, `evidence.bin`, `trace.jsonl` and `arrivals.csv`. Checkpoints
store those hashes. The run verifies the files before and after it computes the seal, and before each checkpoint of a live run. A
replaced or deleted file is restored from the open one, and a damaged table from the recording. A damaged trace is recorded as
missing data, so it outlasts a `resume`. `check` also compares a sealed table with the digest in `summary.json`, which shows the
damage in the runs of earlier versions.

**Test.** `changed_files::damaged_slot_table_is_written_again`, `replaced_or_deleted_file_is_restored`,
`damaged_trace_is_missing_data` and `trace_that_is_damaged_before_a_resume_is_missing_data` of `slotsim-results`. Each failed
without the fix.

**Cost.** The files are read twice more at the end. A live checkpoint reads each file below 16 MiB, and a longer one whenever it
has grown by an eighth. The recording has version 7.
