# The old process of a moved node reported an old run time

**Found by.** An independent test of clients, by a model.

**Symptom.** While a host's agent was stopped beyond `--failover-timeout`, its nodes still answered, with a `run_time_ms` 71 slots old.

**Cause.** The API read its host's clock, however long ago that host had last heard from the run.

**Fix.** The clock has a lease of 90% of `--failover-timeout` ([later 2.5 s](failover-lease-outlasts-failover.md)), and `run_time_ms` is null without it. The agent renews the lease while it
hears the coordinator, which would tell it of an exclusion, or all its peers, which would stop answering it. It ends the lease when it
learns of its exclusion. `is_caught_up` and `ready` are unchanged, as for any node that is cut off.

**Where else.** A host that is cut off from the whole run loses its lease in the same way. A host that is cut off from the coordinator alone
notices the silence of its peers a second after they have accepted its exclusion. With two hosts on the fast clock, it served a time that was over a
slot old in 2 of 6 runs. The new epoch now starts 1.5 s after that acceptance, unless a member had already reported the host as silent, and then none
of 18 runs did. Only such a failover takes longer. `failover_waits_for_the_lease_of_a_host_that_its_peers_still_answered` does not compile without that change.

**Test.** `host_failures::old_process_of_a_moved_node_reports_no_run_time`, which fails with the binary of 0.4.0, and
`lease_ends_before_a_failover_unless_the_coordinator_or_every_peer_is_heard`.

**Script.** The unchanged script passed in 5 of 5 runs.

**Cost.** `run_time_ms` is also null during such a stop if the failover is then refused.
