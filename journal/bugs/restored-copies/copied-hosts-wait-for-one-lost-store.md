# One lost store stopped a run whose hosts restarted from complete copies

**Found by.** An independent test of runs on several hosts, by a model. It was a regression of 18d7a0ae.

**Symptom.** On the protocol clock four hosts restarted from current `cp -a` copies of their directories, and one of eight stores was absent. The run stopped after
`--host-timeout` with "a quorum of the validators could lack data".

**Cause.** A host counts every copied store as unrepaired until its node is `ready`. Beside one absent store the rejoin check added all unrepaired validators. They
could not become ready, because the refusal held the clock.

**Fix.** Until its first epoch a host reports `intact_nodes`: stores that have their latest flush and vote, no recorded loss and no unfinished repair. Neither the
coordinator nor another joining host counts them. The coordinator still counts a copy that is old by its time bound or by a flush that it has seen. From the first epoch
on, and for a failover or `slotsim fault`, every copy counts as before.

**Tests.** `hosts_restart_from_complete_copies_beside_one_lost_store` fails without the fix. `intact_copies_count_beside_a_lost_store_only_if_they_are_outdated` covers the count.
`store_is_intact_unless_its_files_or_the_previous_process_show_a_loss` covers the definition.

**Cost.** `state.json` has one more field, which is optional.

**Limits.** A copy still counts between its node's start and `ready`, because its host does not learn whether the coordinator found it old. A host that loses a store
in that interval can wait. For the wall clock, see `wall-clock-copies-wait-for-one-lost-store.md`, and for `resume`, `resumed-copies-wait-for-one-lost-store.md`.
