# A planned move whose replay differed lost intact stores

**Found by.** The supervisor's simulation. It was [a known limit](../../decisions/changing-hosts.md#the-price-of-a-rebuild) of 0.6.0, with a test that was expected to fail.

**Symptom.** A host joined, and the replay that moved nodes to it differed. The restart from the disks counted the moved stores as lost, although
their previous hosts had them. With Byzantine validators that exceeded the limit, and the run stopped.

**Cause.** The log had no way to take a move back, and a host renamed the directory of a moved node at once.

**Fix.** The restart moves those nodes back without a loss. A host keeps such a directory in place until the next checkpoint, and reports its store
at a seal. The supervisor validates that store like any other, against the records from before the move.

**Why it is safe.** A store changes only when its host finishes a replay, and the clock passes the end of a replay only once every host has. A host
that reports a difference has not. The old store therefore holds what the node's store would hold without the move, on a host that has not finished. A restart has to
accept such stores anyway, and counts them if they lag behind a saved slot.

**Not chosen.** The first plan was to reverse the move if the log's bound had not risen since. By the code, a replay needs a higher bound to reach its end, which is
where missing events are found, so that rule would miss them.

**The second fix.** The first one failed if the previous host had departed or restarted, if the new host was lost, or if another generation lay between the move and the difference.

- A leaving host now hands over its nodes as a member. It departs in a second generation, after a checkpoint and without waiting for the rebuild.
- The log has the host and the version of each store that a move has left. A restarted host can therefore no longer hide an old copy, which was why it was not trusted.
- Each host reports at a seal whether it has finished the replay. While a host with nodes has not, the next generation inherits those stores, and a restart returns the nodes to them.
  That holds for a replay that fails, too. The report of a difference is no longer the proof, because in seed 1942 of the simulation it came from the coordinator, after the hosts had run on.

**What remains.** A moved store counts as lost, like any store that is being rebuilt, if its node has run on the new host. The old store then lacks what the node has signed.
The same holds if every host restarts before the difference is found, because nothing then shows that no node has run. A failover that moves a node to its previous host replaces the store there.

No fix of these two cases was built. The first needs a store that takes its history from one host and its recent writes from another. The second needs a durable record,
written before any node passes the end of the replay, which a restore of the disks must not undo. `replay_that_differs_after_moved_nodes_have_run_on_their_new_host_loses_no_store`
and `planned_move_whose_replay_differs_loses_no_store_if_every_host_restarts` are expected to fail.

**Tests.** `restart_after_a_planned_move_whose_replay_differs_loses_no_store`, `restart_after_a_departure_whose_replay_differs_loses_no_store` and
`planned_move_whose_replay_differs_loses_no_store_if_a_previous_host_restarts` were expected to fail, and pass unchanged. The test with a lost new host, the one with an old copy
and the one of the departure's checkpoint were seen to fail too. `moved_node_that_has_run_on_its_new_host_does_not_return` guards the other side. The three tests of
`tests/cli/move_reversal.rs` run real hosts, and the one with a join was seen to fail without the first fix.

The simulation's checker now knows from the slots that it runs whether a node may return, and to which version. It allows half of the stake to move only from leaving hosts that keep no node,
and no planned move from a host that is no member.

**Cost.** A leaving host exits one checkpoint and one replay later, and the run no longer waits 3 s for its lease. A seal after a planned move reads the moved stores. `Start` has a further variant in the log's format 2.
