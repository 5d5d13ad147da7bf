# `resume` refused a run that 0.4.0 had continued from an old copy of the run directory

**Found by.** An independent test of backup and restore, by a model.

**Symptom.** Intact hosts were refused with "clock-2.json is of a later start than the host's plan.json".

**Cause.** The old copy lowers the attempt's number, and 0.4.0 kept the hosts' later clock files. They looked like those that a restore over the run leaves.

**Fix.** A host accepts and deletes them if an earlier version wrote its plan and an event log records a restart for every clock file but the first, which a log from a
backup does not. The times in the clock files cannot order the attempts, because the fast clock outruns wall time, and a copy need not keep modification times.

**Where else.** One machine has one plan, so its number is never lowered. The first fix compared the restarts with the attempt's number, which also counts failed starts. It
refused such a run after failed starts, and accepted a backup of one that was restored over it.

**Tests.** `clock_file_that_version_0_4_0_kept_after_lowering_the_attempt_is_accepted`, which fails without the fix. Its twin is
`host_directory_with_files_of_an_abandoned_attempt_is_refused`. The finder's script passes.
`clock_file_that_version_0_4_0_kept_is_accepted_after_failed_starts` and `clock_file_without_a_restart_is_refused_after_version_0_4_0_has_lowered_the_attempt` fail with the first fix.

**Cost.** None.

**A restore that is not recognized.** We later backed up such a run, continued it with 0.4.0 for 7 or 40 slots, and restored the backup over it. `resume` accepted it in all three runs, which ended without a
violation. The continuation reuses the name of a kept clock file, so the restore replaces that file too. After 40 slots the directories differed from the backup only by the coordinator's next clock file, which
`resume` rewrites, and by a builder's snapshot above its tip, which is ignored. The run therefore continues as from a restore into an empty directory, so this is no bug.
