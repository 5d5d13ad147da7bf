# `resume --no-launcher` used the hosts of a killed command with a wrong directory

Found by an independent test of `resume`, by a model. It was a regression of [an earlier fix](tresume-resume-ends-hosts-started-by-user.md).

**Symptom.** A waiting `resume` with a wrong `--host-directory` was killed. `resume --no-launcher` then took its hosts, and exited with 2. A further `resume` continued the run.

**Cause.** `StartFiles::restore_backup` kept all waiting hosts if their addresses were unchanged, because it could not tell those of a launcher from those of the user.

**Fix.** The status of a host says whether a launcher has started it. If the killed command had another host directory, the restore releases those hosts and no others.

**Cost.** The status has a new JSON field, so the protocol version stays. A host that listens only after the restore, at the run's own addresses, is still
[used with its directory](tops3-late-hosts-fail-next-resume.md).

**Tests.** `hosts_of_a_killed_resume_with_another_directory_are_not_used` failed without the fix.
`hosts_that_the_user_starts_after_a_killed_resume_with_another_directory_keep_running` and `hosts_of_a_killed_resume_with_the_same_options_are_used` cover the hosts that must stay.
