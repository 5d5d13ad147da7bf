# On the wall clock, one lost store beside complete copies stopped the chain

**Found by.** An independent test of recent fixes, by a model. It was a regression of 18d7a0ae, which a5fbc589 fixed only on the protocol clock.

**Symptom.** Two of three hosts restarted from current `cp -a` copies, and the third had lost one of eight stores. It waited with "a quorum of the validators could
lack data", and no further slot was saved.

**Cause.** Hosts reported `intact_nodes` only on the protocol clock. The five copies and the lost store counted as a quorum, and the copies could not become `ready`
without the waiting host.

**Fix.** A host reports `intact_nodes` on the wall clock too. That clock has no epoch that clears the set, so a node leaves it when it is ready, when its store is absent
or a fault damages it, and when a later start finds a loss.

**Test.** `host_with_one_lost_store_joins_copies_of_stopped_hosts_on_the_wall_clock` covers the fix.

**Cost.** This fix checked no copy's age, so an old copy and lost stores could save another chain. `old-copy-and-empty-host-fork.md` adds the check.

**Limits.** The bug is open again for copies of killed hosts, because accepting them allowed a fork (`stale-report-confirms-old-copy.md`).
`host_with_one_lost_store_joins_complete_copies_on_the_wall_clock` shows that as an expected failure. A copy whose host restarts a second time
before the node is `ready` can count as lost again.
