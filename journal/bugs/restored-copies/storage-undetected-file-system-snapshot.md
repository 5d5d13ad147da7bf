# Some restored file-system snapshots were reported as a rollback

**Found by** a review of the storage fixes, by a model.

**How it showed.** The order promise was violated "with an intact disk" if the snapshot covered exactly one node's directory, or a host's and was under three slots old.

**Cause.** A snapshot keeps inodes and file times, and restored `events.flushed` with the store. The files then equal those of a node that omitted a flush, so no
check inside the snapshot can tell the two apart.

**Fix.** The flush position is kept outside what is restored: in the host's `flush-positions/` instead of the node's directory. It still comes from the flusher,
so a node that reports a record without a flush is still caught (`writes_that_were_never_flushed_are_no_loss`).

For a snapshot of a whole host, each batch of events carries the positions, and the coordinator keeps them in `flush-history.json`. A new process of the host reports where
its logs end, and a store that ends earlier counts as a lost disk. This needs no time bound, so it covers any age, both clocks and a restarted coordinator.

**Tests.** `restored_file_system_snapshot_of_a_node_is_logged`, which failed before, `snapshot_of_a_whole_node_directory_counts_as_one_lost_disk`,
`host_snapshot_with_a_current_time_bound_counts_as_lost_disks`, `store_that_lacks_one_reported_flush_is_lost_once` and its twin `stalled_disk_or_omitted_flush_is_no_loss`.

**Cost.** On several hosts, one read of 24 bytes for each node and slot, and one unsynced file a slot. An `events.flushed` of a development build is ignored.
