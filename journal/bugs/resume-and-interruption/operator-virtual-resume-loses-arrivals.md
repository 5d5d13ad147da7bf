# `resume` and `fork` dropped most of `arrivals.csv`

Found by an independent test of the operator's tools, by a model.

**Symptom.** A virtual `resume` from slot 1 kept the short file of the interrupted attempt. A fork from a checkpoint lacked the
earlier arrivals, and every fork lacked the copies of the data files.

**Cause.** Each command had its own list of a run's files, and none had `arrivals.csv`.

**Fix.** `INITIAL_FILES`, `FINAL_FILES` and `TRACE_FILES` are the only lists. `arrivals.csv` is created with the trace, and is
synced, sealed, part of each checkpoint and copied to the hosts. A fork copies the data files.

**Test.** `changed_files::arrivals_that_are_changed_after_the_run_are_missing_data` of `slotsim-results` failed without the fix.
The tests in `crates/virtual/tests/checkpoints.rs` now compare `arrivals.csv`, and
`data_files::virtual_run_is_repeated_from_its_directory_without_the_files` forks its run. Those were not run without it.

**Cost.** A traced run has `arrivals.csv` even if it has no arrival.
