# A moved store counted as unrepaired after its rebuild

**Found by.** An independent test of replays, by a model.

**Symptom.** Three of 13 stores were being rebuilt after a join, a replay differed, and two other stores were deleted. The run stopped with five lost
validators, although the rebuilds could have been finished. [The fifth fix for planned moves](planned-move-loses-stores.md) thus saved stores, but never a run.

**Cause.** A replaced store is stamped as unrepaired until its node is ready, and a node is not ready during a rebuild. The stamp outlasted a rebuild that
ended while the nodes were down. Both `can_restart_after_rebuilds` and the count after `record_rebuilds` therefore included those validators.

**Fix.** A node tells its host when it is ready apart from the rebuild, and the host then clears the stamp. The marker `unrebuilt` still makes the store count
as lost until the rebuild has ended. Clients see the node as ready no earlier than before, and the host still lists it in `unrepaired_nodes`, which fault commands use.

**Not chosen.** The supervisor could have ignored the stamp of a rebuilt store. But a fault may have left the node unrepaired before its move, and the replay
repeats that state. Only the node knows which of the two applies.

**What remains.** A store counts as unrepaired if its node has not run between its first replay and the failed one.

**Why the tests missed it.** The simulation had no stamp for a store that a replay replaces, and the process test marked stores again after their nodes were ready.

**Tests.** `move_reversal::store_whose_rebuild_was_pending_does_not_count_beside_two_lost_stores` holds a real rebuild, and was seen to fail without the fix.
The simulation's hosts now report that stamp until the node runs. `pending_rebuilds_do_not_count_beside_two_lost_stores` fails if they keep it during a rebuild, as the
real ones did. `moved_stores_count_as_unrepaired_after_their_rebuild_if_a_fault_has_left_them_so` guards the other side.
Seeds 0 to 39,999 of the three sets of random histories pass, and no check has changed.

**Cost.** None was measured, and no stored format has changed.
