# A restored node directory that lacks only votes does not count as a lost disk (open)

**Found by** a review of the storage fixes, by a model.

**How it shows.** The node logs that its store was replaced, and the checker counts that as a loss only if saved slots are missing.

**Cause.** `events.flushed` is restored with the store, so the node cannot tell an older copy from a current one.

**Why it is open.** No fix was attempted. Counting every copy as a loss would excuse all nodes of a run that was moved to another disk. A fix needs the lock in the node's start event,
for the checker to compare with the votes that it has seen, which changes the event log and the evidence.

**Test.** `restored_node_directory_that_lacks_only_votes_counts_as_a_lost_disk` is expected to fail.
