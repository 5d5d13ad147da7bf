# On a machine that had joined twice, `host --join` restarted the host that had left

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** A machine joined as host 3, left, and joined as host 4. After a stop of the run, the same command started host 3, and
`resume` waited for host 4 without end. 0.6.0 did not have the bug.

**Cause.** Since 177dc066 a stopped host restarts even if no peer answers. Only the answers named the hosts that had left, and the
lowest index with a directory won.

**Fix.** The highest index wins. While no peer answers, the hosts that the bundle has as lost are skipped. An answer overrides the
bundle, because a restore can make such a host a member again.

If no peer answers and the bundle is older than the departure of the machine's latest host, that host starts, because nothing on the
machine records a failover. It exits with the cause once the run continues, as `host_that_starts_first_exits_if_the_run_continues_without_it` shows.

**Test.** `machine_that_has_joined_twice_restarts_its_current_host_while_no_host_answers`. Its case without lost hosts failed without
the fix. The others use the new parameter.
