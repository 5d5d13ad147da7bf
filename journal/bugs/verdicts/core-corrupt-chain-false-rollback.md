# Corruption that a node found at its start was reported as a rollback

**Found by** an independent test of the protocol core, by a model.

**How it showed.** One flipped bit in the chain or the log of a stopped node made the run exit with 1: "restarted at slot 38 with an intact disk".

**Cause.** Recovery knew of the loss, and told nobody.

**Fix.** Recovery writes the cause to the file `loss` before the checkpoint that erases its signs. The node logs `DiskLost`, syncs the log, and only then
deletes the file. The checker's rule is unchanged: a rollback without such an entry is a violation.

**Where else.** The count of faulty validators and the rules on locks and views use the same entry. A corrupt last frame looked like a torn write, and
[the flush position](../restored-copies/operator-rsync-restore-false-rollback.md) now tells them apart. `disk_loss_count` counts one loss for each start, since
the agent and the node can both report it. [A corrupt shard alone](corrupt-shard-omitted-from-fault-model.md) has an entry of its own.

**Tests.** `corrupt_chain_entry_is_a_loss`, `corrupt_frame_is_a_loss_also_at_the_end_of_the_log`, and their twin `writes_that_were_never_flushed_are_no_loss`.
They do not compile without the fix. The script passes.

**Cost.** A few syncs at a start that follows a loss. No format changes.
