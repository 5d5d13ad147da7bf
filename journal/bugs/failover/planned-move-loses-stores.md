# A planned move whose replay differed lost intact stores

**Found by.** The supervisor's simulation. It was [a known limit](../../decisions/changing-hosts.md#the-price-of-a-rebuild) of 0.6.0, with a test that was expected to fail.

**Symptom.** A host joined, and the replay that moved nodes to it differed. The restart from the disks counted the moved stores as lost, although
their previous hosts had them. With Byzantine validators that exceeded the limit, and the run stopped.

**Cause.** The log had no way to take a move back, and a host renamed the directory of a moved node at once.

**Fix.** The restart moves those nodes back without a loss. A host keeps such a directory in place until the next checkpoint, and reports its store
at a seal. The supervisor validates that store like any other, against the records from before the move.

**Why it is safe.** A store changes only when its host finishes a replay, and the clock passes the end of a replay only once every host has. A host
that reports a difference has not. The old store therefore holds what the node's store would hold without the move, on a host that has not finished. A restart has to
accept such stores anyway, and counts them if they lag behind a saved slot. That argument
[overlooked the votes of the replay itself](tmoves-reversed-move-loses-shards.md).

**Not chosen.** The first plan was to reverse the move if the log's bound had not risen since. By the code, a replay needs a higher bound to reach its end, which is
where missing events are found, so that rule would miss them.

**The second fix.** The first one failed if the previous host had departed or restarted, if the new host was lost, or if another generation lay between the move and the difference.

- A leaving host now hands over its nodes as a member. It departs in a second generation, after a checkpoint and without waiting for the rebuild.
- The log has the host and the version of each store that a move has left. A restarted host can therefore no longer hide an old copy, which was why it was not trusted.
- Each host reports at a seal whether it has finished the replay. While a host with nodes has not, the next generation inherits those stores, and a restart returns the nodes to them.
  That holds for a replay that fails, too. The report of a difference is no longer the proof, because in seed 1942 of the simulation it came from the coordinator, after the hosts had run on.

**The third fix.** The second one still lost a moved store if its node had run on the new host, or if every host had restarted before the difference was found.

- The entry `FinalizeMoves` replaces the reports of running hosts. The coordinator proposes it once every host with nodes has finished the replay, and no host leaves the replay before its own log has synced it.
  Without the entry no node has run, so the previous stores are current, whoever has restarted. One log of a host with nodes is enough to show the opposite.
- With the entry, every host has verified the replay. The new store then has all that its node has signed, and lacks only archives. After a failed replay the coordinator stops all nodes, and asks the hosts to finish
  those rebuilds before it counts the losses. A host loads the checkpoint's catalog again, because the failed replay has changed it. The previous store is never used then. This also serves a store that a failover has replaced, once a checkpoint has followed.

A host skips a store whose log shows no finished replay, since that is an old copy. It also skips one with a disk fault since the checkpoint, because the catalog would undo that fault.

**Not chosen for it.** A file on each host that says that its replay is unfinished: the restore of that one host would return nodes that have run. Trusting a new store that has finished a replay which differs
elsewhere: it had no earlier writes with which to compare that replay.

**The fourth fix.** A host that restarted between the failed replay and the recovery had no rebuilder, served no shards, and may change no file until a generation admits it.
Such a generation now comes first: a replay whose `Start` lists the failure. Its hosts only prepare it, and the coordinator begins the restart once all have. The log keeps the failure,
so the difference outlasts a restart of every process. At most three follow each other, since the preparation may be what ends the host.
It discards, moves and adopts no store. If too few shards remain, the restart follows at once.
It costs one more generation, and no format changed.

`moved_stores_are_rebuilt_if_their_host_restarts_between_a_failed_replay_and_the_restart` was expected to fail, and passes with its assertion unchanged. Three new scenarios guard the failure's
survival, the bound and the old copy. The simulation's checker takes an admission as the reason for the restart, and requires a failed replay before it and no real replay after it.
`move_reversal::moved_stores_are_rebuilt_although_their_host_restarts_after_the_difference` runs real hosts. It timed out with the program from before the fix, and passed 20 of 20 times with it under load.

**The fifth fix.** The fourth one allowed no admission beside a lost store, because a host stamped every store in it, and listing the loss would have made that final.
An admission now lists no loss and stamps no store. The evidence against an invalid store (stamps, records, flush positions) thus stays, and the restart validates each store again.
If a store is lost, the coordinator first counts the losses as if every rebuild were finished. Above the limit it refuses without an admission, so that no file changes.
It costs one more query of the faulty validators, and no format changed.

`moved_stores_are_rebuilt_if_their_host_restarts_and_another_store_is_lost` was expected to fail, and passes with its assertion unchanged. Three new scenarios guard an old or damaged store,
a restore after a refusal, and the refusal without an admission. `move_reversal::only_the_absent_one_of_the_moved_stores_is_lost_if_their_host_restarts_after_the_difference` runs real hosts.
It timed out with the program from before the fix. With hosts that still stamp their stores in the admission, it ends with a violation of agreement.
The simulation's hosts stamp no store in an admission either, so its checker no longer asserts that a node could start from each store at that point. It asserts that at the restart, as before,
and still that an admission discards, moves and adopts nothing. Seeds 0 to 79,999 of both sets of random histories pass, except for
the elastic seed 64,846, which had [another cause](host-restart-renews-standby-timeout.md). Those histories hardly ever have an admission, so
`random_failures_around_an_admission_beside_an_invalid_store_keep_every_property` draws failures around one. Its seeds 0 to 39,999 pass, and 27,988 of them have an admission.

A second model read that change of the checker, and found two gaps in it, but no wrong result of the product. Nothing asserted that an admission has no store of another timeline,
and a stamp from an admission would have made an old store valid for the checker too. It now asserts both. `no_admission_includes_a_store_of_another_timeline` fails for a mutant
without that rule, and `checker_rejects_an_old_store_that_its_host_stamps_in_an_admission` is the twin of the other assertion.

An independent test then found that [a pending rebuild counted as unrepaired](treplay-pending-rebuild-counts-as-unrepaired.md), and that [an old store prevented the admission](treplay-old-store-prevents-admission.md).

**What remains.** A store whose rebuild cannot be finished counts as lost, as [the limits](../../../docs/internals/supervisor.md#limits) say. So does one whose node a failover moves to its previous host.
So does one on a restarted host while another host is lost or a store is from another timeline. An admission would exclude that host for good, or replace the log of that timeline,
although the restart may still be refused. No fix of that was tried. `moved_stores_are_rebuilt_if_their_host_restarts_and_another_host_is_lost` is expected to fail.
If the log of every host and of the coordinator is restored to before the entry, but later stores are kept, nodes can return to stores that lack the flushes up to the bound. That is a restore of most voters, and no test has it.

**Tests.** `restart_after_a_planned_move_whose_replay_differs_loses_no_store`, `restart_after_a_departure_whose_replay_differs_loses_no_store` and
`planned_move_whose_replay_differs_loses_no_store_if_a_previous_host_restarts` were expected to fail, and pass unchanged. The test with a lost new host, the one with an old copy
and the one of the departure's checkpoint were seen to fail too. `moved_node_that_has_run_on_its_new_host_does_not_return` guards the other side. The three tests of
`tests/cli/move_reversal.rs` run real hosts, and the one with a join was seen to fail without the first fix. With the program from before the second fix that one passes, and the other two time out
while they wait for the return of the nodes.

`replay_that_differs_after_moved_nodes_have_run_on_their_new_host_loses_no_store` and `planned_move_whose_replay_differs_loses_no_store_if_every_host_restarts` were expected to fail before the third fix, and pass unchanged.
`moved_node_that_has_run_on_its_new_host_does_not_return` now makes the rebuild fail, because it would otherwise lose no store, and keeps its assertion. `moved_node_that_has_run_does_not_return_if_every_host_restarts`
and `no_node_passes_the_replay_of_a_move_before_the_log_has_finalized_it` are new guards. `move_reversal.rs` has a test with real hosts for each of the two cases. Both time out with the program from before the third fix, and passed 20 of 20 times with it under load. The one with a later replay marks the rebuilt stores again, so
`rebuild_that_a_failed_replay_has_interrupted_ends_while_the_nodes_are_down` compares the contents.

The simulation's checker now knows from the slots that it runs whether a node may return, and to which version. It allows half of the stake to move only from leaving hosts that keep no node,
and no planned move from a host that is no member.

**Cost.** A leaving host exits one checkpoint and one replay later, and the run no longer waits 3 s for its lease. A seal after a planned move reads the moved stores. `Start` has a further variant in the log's format 2, which also has the new entry.
The replay of a planned move ends one poll of 100 ms and one commit later. After a failed replay, the nodes stay down until the rebuilds have ended.
