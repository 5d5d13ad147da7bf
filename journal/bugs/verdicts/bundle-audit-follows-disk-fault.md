# `resume --bundle` audited the disks after a later fault

**Found by.** A model, from the code, as a limit of [an earlier fix](lead-resume-changes-validity-after-disk-loss.md).

**How it showed.** A fault emptied every disk in slot 7, and the coordinator was lost with its directory in slot 10. The new one took the chain that the nodes had
begun after the fault for the committed one. It reported violations in slot 1, and no lost payload. By the code, a fault on the validators alone left validity incomplete.

**Cause.** The clock waits for the audits before such a fault, but the hosts have the results only as of the last checkpoint. A new coordinator repeats the later audits on disks that are past the fault.

**Fix.** The audits after a batch name the time up to which the checker knows the faults. If a store has an undo directory of a later fault, its chain is read from there, and so are
its shards if the present ones are too few. The hosts keep that directory until a checkpoint has the results of those audits. Under `paced` and `fast` a store now also keeps one before the first checkpoint.
No such directory exists while the clock waits for the checker, so an uninterrupted run reads what it read before.

**Cost.** An audit of a chain lists the store's directory, and so does the audit of a payload with few holders.

**Not covered.** A store that is lost together with the coordinator has no undo directory. The other stores must then suffice.

**Test.** `new_coordinator_audits_the_payloads_that_a_fault_has_destroyed` in `tests/cli/late_audits.rs` failed without the fix.

**Second fix.** If the last proven payload was only in the logs of the erased stores, validity was still `incomplete`. An undo directory now also has the file `logged-shards`, with the
shards that the log had and the archive lacked, and the audits read it. That costs one more synced file of a few shards for each disk fault of a node.
`undo_directory_has_the_shard_that_was_only_in_the_log` failed without it.
