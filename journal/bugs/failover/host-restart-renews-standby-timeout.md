# The restart of any host renewed the timeout of a standby

**Finder.** The supervisor's simulation, with the elastic seed 64,846.

**Symptom.** The coordinator had stopped, and one of two hosts had lost its log, so the standby waited with `NoMajority`. The other host restarted, and the whole wait began again.
With a host that restarts more often than `--host-timeout`, the standby never stopped and never named the missing host in an error.

**Cause.** A standby reset its timeout whenever the hosts had not timed out on the coordinator. A new host process counts that silence from its own start, so for
`--failover-timeout` it looked like one that has a coordinator.

**Fix.** Only a host that has heard a coordinator within `--failover-timeout` resets the timeout. If the hosts that delay the takeover have never heard one, the standby
extends its timeout once by `--failover-timeout`, so that a missing host which returns at the end of `--host-timeout` still gets its takeover.

**Tests.** `standby_without_a_majority_stops_although_a_host_keeps_restarting` and `restart_of_a_host_does_not_renew_the_timeout_of_a_standby`, which runs the seed, fail without the fix.
`standby_takes_over_hosts_that_restart_before_and_after_the_host_timeout` fails for a mutant without the extension.

**Cost.** After a standby has seen a restarted host, it can stop up to `--failover-timeout` later than `--host-timeout`. The first version of the fix
[missed a takeover](standby-exits-beside-restarted-hosts.md).

**Rejected.** A new process could count as timed out at once. The standby would then compete with a `resume` that the user starts together with the hosts.
