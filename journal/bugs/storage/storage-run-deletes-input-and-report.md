# `run --output` deleted its own input, and replaced a complete run's report

**Found by.** An independent test of storage, by a model. No release has it.

**Symptom.** `run DIR/scenario.toml --output DIR` deleted that file if a failed setup had left `lock` there. The report of a complete run was replaced if its data files had been removed.

**Cause.** An [unstarted run](../resume-and-interruption/operator-unstarted-run-blocks-directory.md) was recognized by its file names alone.

**Fix.** The directory is refused as not empty if its manifest is complete, or if it holds a file that the command has read.

**Where else.** `workload.csv` and `latency.csv` are such files too. Paths are compared after their symbolic links are resolved.
`NewRun::discard` released the lock before it removed the files, so it could remove those of a second run. It now holds the lock. That race was found by reading, and has no test.

**Tests.** `run_keeps_its_own_inputs` and `run_keeps_the_report_of_a_complete_run_without_data_files`, which were not run without the fix. The finder's script passes.

**Cost.** None.
