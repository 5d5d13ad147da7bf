# A standby exited with 0 beside hosts that had restarted at different times

Found by an independent test of addresses and takeovers, by a model. It was a regression of [the bounded timeout](host-restart-renews-standby-timeout.md).

**Symptom.** The coordinator and all three hosts failed. One host restarted before `--host-timeout`, and two just after it. The standby printed "No host answers any more" and exited with 0, although all three answered.

**Cause.** A new host process delays the takeover for `--failover-timeout`, and the standby's timeout is extended only once. It expired without any attempt, and the default cause, `SilentHosts`, counted as the end of the run.

**Fix.** Once no host has heard a coordinator for `--host-timeout`, and for at least `--failover-timeout`, new processes no longer delay the attempt. A standby that times out while a host answers exits with 2 and names that host.

**Cost.** During the extension, a standby can compete with a `resume` that starts together with the hosts. As with two standbys, one of them is then replaced.

**Tests.** `standby_takes_over_hosts_that_restart_before_and_after_the_host_timeout` and `standby_that_times_out_beside_a_running_host_fails` failed without the fix.
