# Some restored file-system snapshots were reported as a rollback

**Found by** a review of the storage fixes, by a model.

**How it showed.** The order promise was violated "with an intact disk" if the snapshot covered exactly one node's directory, or a host's and was under three slots old.

**Cause.** A snapshot keeps inodes and file times, and restored `events.flushed` with the store. The files then equal those of a node that omitted a flush, so no
check inside the snapshot can tell the two apart.

**Fix.** The flush position is kept outside what is restored: in the host's `flush-positions/` instead of the node's directory. It still comes from the flusher,
so a node that reports a record without a flush is still caught (`writes_that_were_never_flushed_are_no_loss`).

**Tests.** `restored_file_system_snapshot_of_a_node_is_logged`, which failed before, and `snapshot_of_a_whole_node_directory_counts_as_one_lost_disk`.

**Cost.** None. An `events.flushed` of a development build is ignored.
