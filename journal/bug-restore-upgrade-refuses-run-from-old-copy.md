# `resume` refused a run that 0.4.0 had continued from an old copy of the run directory

**Found by.** An independent test of backup and restore, by a model.

**Symptom.** Intact hosts were refused with "clock-2.json is of a later start than the host's plan.json".

**Cause.** The old copy lowers the attempt's number, and 0.4.0 kept the hosts' later clock files. They looked like those that a restore over the run leaves.

**Fix.** A host accepts and deletes them if an earlier version wrote its plan and an event log records more restarts than that plan's attempt number, which proves that the
number was lowered. The times in the clock files cannot order the attempts, because the fast clock outruns wall time, and a copy need not keep modification times.

**Where else.** One machine has one plan, so its number is never lowered. A backup of such a run of 0.4.0 that is restored over it is not recognized by its clock files.
If 0.4.0 refused so many starts before the copy that the restarts do not exceed the number, the run is still refused: delete the clock files that the error names.

**Tests.** `clock_file_that_version_0_4_0_kept_after_lowering_the_attempt_is_accepted`, which fails without the fix. Its twin is
`host_directory_with_files_of_an_abandoned_attempt_is_refused`. The finder's script passes.

**Cost.** None.
