# On the wall clock, a stale report confirmed an old copy

**Found by.** An independent test of recent fixes, by a model. It was a regression of 0dc8ebd9 that 852d214b had only narrowed.

**Symptom.** The coordinator got no report from a host whose nodes ran on: for 1.3 s under SIGSTOP of either process, or for 12 s behind a firewall that rejected
connections. All hosts were then killed. That host started from a copy from the start of the interval, and another one in an empty directory. The second one joined,
and records that a client had read changed.

**Cause.** A copy was intact if it reached the last report. That report is only a lower bound, because nodes flush after it.

**Fix.** The copy's own `state.json` must show that the reporting process has stopped its nodes, as `resume` already requires. A report also confirms a copy only for
the first process that requests it, since that process may run without ever reporting.

**Rejected.** A gap limit below one slot would depend on the machine's load, and would not cover the firewall. A comparison with the highest saved slot of any host would
not cover a stopped coordinator.

**Tests.** `copy_is_current_only_if_it_has_all_that_a_complete_store_has_reported` and `report_confirms_a_copy_only_for_the_first_starting_process` fail without the fix.

**Cost.** A current copy of a killed host counts as lost until it is `ready`, because it cannot be told from a slightly older one. For such copies this undoes the fix in
`wall-clock-copies-wait-for-one-lost-store.md`: if they are a quorum together with a lost store, the host of that store waits until the run is stopped and resumed.
`host_with_one_lost_store_joins_complete_copies_on_the_wall_clock` is now an expected failure. Restarts from original directories are not affected.

**Limits.** A copy of a stopped host is still confirmed if a later process has run without any contact with the coordinator, while a firewall rejected the coordinator's
connections. `report_expires_while_a_firewall_rejects_connections` shows that as an expected failure.
