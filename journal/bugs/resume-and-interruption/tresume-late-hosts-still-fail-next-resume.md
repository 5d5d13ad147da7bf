# The late hosts of a killed command still fail the next `resume` (partly open)

Found by an independent test of `resume`, by a model.

**Symptom.** A command is killed during its `ssh` logins, and `resume` follows at once.

1. If the killed command had changed the addresses, its late hosts can hold ports of nodes. Each `resume` then exits with 2, until the user ends
   them or `--linger` has passed. If a late host shares its process with others, the error is that it has not exited within 30 s.
2. If the killed command was the first `run` and one login was slow, one `resume` exited with "the launcher ended before the run started".

**Cause.** In case 1, the restore releases only the hosts that already listen, and then discards their addresses. In case 2, the exit of one
`ssh` was ignored only while every host answered.

**Fix.** Case 2 is fixed: the exit of a process counts only while one of its own hosts does not answer.

**Open.** Case 1 loses no data, and no fix was built. One would keep the killed command's addresses until the next admission, and release the
hosts there until then. It must spare an address that both commands use.

**Tests.** `exit_of_a_process_ends_the_start_only_if_its_own_host_does_not_answer` uses the new parameter, so it was not seen to fail.
`late_hosts_of_a_killed_resume_do_not_fail_the_next_one` is expected to fail, and shows case 1.
