# A restored node directory that lacked only votes did not count as a lost disk

**Found by** a review of the storage fixes, by a model.

**How it showed.** The node logged that its store was replaced, and the checker counts that as a loss only if saved slots are missing.

**Cause.** `events.flushed` was restored with the store, so the node could not tell an older copy from a current one.

**Fix.** [The position has moved out of the node's directory](storage-undetected-file-system-snapshot.md). A run that is moved to another disk takes its
positions along, and loses no disk.

**Test.** `restored_node_directory_that_lacks_only_votes_counts_as_a_lost_disk`, which failed before.
