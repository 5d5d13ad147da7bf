# A fault just after `resume` was accepted for slot 1

**Found by.** An independent test of clients' histories under failures, by a model.

**Symptom.** A command in slot 9 was recorded for slot 1, and had no effect.

**Cause.** The new coordinator's copy of the clock read 0 until a host had answered.

**Fix.** A coordinator that joins running hosts refuses commands until its own epoch has started. A command's time is also never before the
start of the epoch or of the attempt.

**Where else.** `--end` takes the same path. A `resume` that restarts all nodes, also on one machine, had the same window before its first
epoch. The failover check now takes its time from the hosts' reports.

**Test.** `fault_after_a_resume_beside_running_hosts_waits_for_their_time` and
`fault_after_a_restart_of_all_nodes_follows_the_interruption`. They use the new signatures, and were not run without the fix.

**Script.** The unchanged script passed in 5 of 5 runs.

**Cost.** A script may have to repeat a command in the first second after such a `resume`.
