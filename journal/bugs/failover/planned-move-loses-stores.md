# A planned move whose replay differed lost intact stores

**Found by.** The supervisor's simulation. It was [a known limit](../../decisions/changing-hosts.md#the-price-of-a-rebuild) of 0.6.0, with a test that was expected to fail.

**Symptom.** A host joined, and the replay that moved nodes to it differed. The restart from the disks counted the moved stores as lost, although
their previous hosts had them. With Byzantine validators that exceeded the limit, and the run stopped.

**Cause.** The log had no way to take a move back, and a host renamed the directory of a moved node at once.

**Fix.** The restart moves those nodes back without a loss. A host keeps such a directory in place until the next checkpoint, and reports its store
at a seal. The supervisor validates that store like any other, against the records from before the move. The log's format is unchanged, because a move without a
loss did not occur before.

**Why it is safe.** A store changes only when its host finishes a replay, and the clock passes the end of a replay only once every host has. A host
that reports a difference has not. The old store therefore holds what the node's store would hold without the move, on a host that has not finished. A restart has to
accept such stores anyway, and counts them if they lag behind a saved slot.

**Not chosen.** The first plan was to reverse the move if the log's bound had not risen since. By the code, a replay needs a higher bound to reach its end, which is
where missing events are found, so that rule would miss them.

**What remains.** The stores count as lost, as before, if the previous host has departed or restarted, if the new host is lost, or if another generation lies between the
move and the difference. A departure may move half of the stake and ends the host's process, so it has the limit of a failover.
`restart_after_a_departure_whose_replay_differs_loses_no_store` and `planned_move_whose_replay_differs_loses_no_store_if_a_previous_host_restarts` are expected to fail.
In the latter, the stores that came from the other two hosts count as lost too.

**Tests.** `restart_after_a_planned_move_whose_replay_differs_loses_no_store` was expected to fail, and passes unchanged.
`nodes_return_to_their_stores_if_the_replay_of_their_move_differs` runs real hosts, and was seen to fail without the fix. The simulation's checker now also requires
of each move without a loss that it reverses the previous generation's planned move after a failed replay.

**Cost.** None was measured. A seal after a planned move reads the moved stores.
