# An interrupted `resume` left a run of 0.6.0 that neither release could finish

Found by an independent test of the operator's tools, by a model.

**Symptom.** A run of 0.6.0 had lost a machine. After Ctrl-C or SIGKILL of a waiting `resume` of 0.7.0, that release refused the run because it cannot replay
the checkpoint, and 0.6.0 refused the format of `manifest.json` or `genesis.json`.

**Cause.** `resume` must rewrite the start files before any generation has admitted it, and restored them only after an error. An interrupt counted as success,
and wrote incomplete results in the new format. The copies were only in memory.

**Fix.** A `resume` that is interrupted before its admission writes no results, restores the files and exits with 3, on one machine too. It also stores the copies in
`start-files.json` until the admission. After a kill, the next `resume` releases the hosts that the killed one has launched, and restores the files. It keeps the
current files if the plan or any host shows an admission.

**Cost.** One more synced file for each `resume`. After SIGKILL, 0.6.0 can read the directory only once a further `resume` of 0.7.0 has been refused or interrupted.
Writing the files only after the admission was not tried, because users copy `bundle.json` to the hosts before it.

**Test.** `interrupted_or_killed_resume_leaves_the_files_of_the_previous_start`, which failed with the program from before the fix.
