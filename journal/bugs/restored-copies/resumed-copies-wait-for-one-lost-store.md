# After a resume from copied host directories, one lost store stopped the chain

**Found by.** An independent test of recent fixes, by a model.

**Symptom.** A run was stopped, and resumed from `cp -a` copies of its host directories. Before they were `ready`, a host restarted without one of the eight stores. It
waited with "a quorum of the validators could lack data", and no further slot was saved, on either clock.

**Cause.** A host that started through `resume` reported no `intact_nodes`, although `resume` checks the age of its data. The first epoch of the protocol clock also
cleared that set.

**Fix.** Such a host reports its complete copies as intact if its directory shows the stop of the previous attempt, and `--lost-hosts` does not name it. Only a host
that joins a running clock clears the set at its first epoch.

**Tests.** `host_with_one_lost_store_joins_resumed_copies_on_the_protocol_clock` and `host_with_one_lost_store_joins_resumed_copies_on_the_wall_clock` fail without the
fix. `resume_confirms_only_a_copy_from_the_stop_of_the_previous_attempt` covers the conditions.

**Cost.** None is known.

**Limits.** A copy of a killed host still counts until it is `ready`. It looks like a slightly older copy of a running host, which `resume` can accept, and which could
save another chain together with an empty host. Every copy also counts after a second `resume`, as `second-resume-uncounts-copies.md` describes. `host_with_one_lost_store_joins_resumed_copies_of_a_killed_run` is expected to fail.

**Closed** by [generations and one validation](../../decisions/drivers-of-the-supervisor.md).
