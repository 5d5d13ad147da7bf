# A host that returned to its original directory caused a false rollback

Found by an independent test of the operator's tools, by a model.

**Symptom.** A host was started on an empty directory, ran for a few slots, and was then started on its original one. Order was reported as violated:
`rollback: validator 1 had reported slot 17 and restarted at slot 16 with an intact disk`. One trial also reported a changed view.

**Cause.** The coordinator compared the log end of the original store with the flush position of the new store. The new log was shorter, so no loss was
recorded. There were two more faults nearby. A start on an empty directory erased the coordinator's positions even if no node ran there. A loss was also recorded
before all other events of its slot, so a start of the previous process in that slot consumed it.

**Fix.** Each host process adds its id to `process-ids.json` durably before it starts a node, and reports the earlier ids. The coordinator keeps the process
under which each store last flushed. If a directory that it knows lacks that process, the store has lost flushed data. A directory that it does not know was
created empty, and has the loss in its own event logs. The position of an absent store is kept, and a loss follows the earlier events of its node.

**Tests.** `return_to_the_original_directory_is_no_rollback`, `store_is_lost_if_its_directory_has_missed_a_process_that_flushed` and
`host_that_returns_to_its_original_directory_has_lost_the_other_one` fail without the fix. In the twin, `same_start_in_the_latest_directory_is_a_rollback`,
the same events are still a violation.

**Cost.** One synced file at each start of a host, and one id for each earlier start in its reports.

**Limits.** A directory is not recognized if no coordinator has seen any of its processes, or if its list is unreadable. Only the positions are compared then.
