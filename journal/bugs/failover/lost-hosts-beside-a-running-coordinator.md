# `resume --lost-hosts` forked a run whose coordinator was still at work

**Found by.** Seed 417505 of the supervisor's simulation, whose checker then excused it.

**Symptom.** Two of three hosts were declared lost, but were only cut off from the new coordinator. They continued with the old one, and the third host began another timeline.

**Cause.** The declaration replaced every check. It also silenced the report of a joined host that was not declared.

**Fix.** Each status says when the coordinator of the host's generation last polled. A generation without a declared host waits while any last status shows a poll within 2 s, also that of a host that has since fallen silent.
A declared host that answers and then hangs on its disk can still be removed, which [revoking the declaration](../../decisions/replay-decisions.md) would have prevented. The report of a host counts unless that host is declared.

**What remains.** If the other coordinator and the declared hosts are both cut off from every host that answers, nothing differs from their death. The simulation still accepts that fork.
`declared_hosts_that_are_cut_off_with_their_coordinator_do_not_fork_the_run` is expected to fail: each side starts its own second generation.

**Cost.** Up to 2 s after the end of the previous coordinator. A coordinator that still waits for the lost hosts must be stopped first.

**Tests.** `declared_hosts_are_left_out_only_once_their_coordinator_is_silent`, and a step of `backup_from_before_a_join_is_refused_for_as_long_as_a_joined_host_runs`. Both failed without the fix.
