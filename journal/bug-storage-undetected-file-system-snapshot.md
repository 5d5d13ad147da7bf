# Some restored file-system snapshots are reported as a rollback (open)

**Found by** a review of the storage fixes, by a model.

**How it shows.** The order promise is violated "with an intact disk" if the snapshot is under three slots old, or covers exactly one node's directory.

**Cause.** A snapshot keeps inodes and file times, and restores `events.flushed` with the store. Its only sign is an old `time-bound.json`, which these two cases lack.

**Why it is open.** No fix was attempted. The files equal those of a node that omitted a flush before a power loss, which the checker must report.

**Test.** `restored_file_system_snapshot_of_a_node_is_logged` is expected to fail.
