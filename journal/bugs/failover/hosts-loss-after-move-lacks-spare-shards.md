# The loss of a host between a move and the next checkpoint can leave too few shards

**Found by.** An independent test of the fixes to restores and rebuilds, by a model.

**How it showed.** With unequal stakes or a `crash` fault, a host was killed just after a join or a drain. The run stopped for good. The same kill 20 slots later passed.

**Cause.** The [spare shards](hosts-crash-fault-defeats-failover.md) of a checkpoint cover the deficit of its placement. A moved validator's previous store is not read, although the deficit counted it. The count also takes the minimum of the parts' spare shards, because a host imports only the parts of its nodes.

**Open.** No fix was tried. Three changes should close it: hosts answer for the stores that have left them since the checkpoint, they serve their spare shards to the others, and a leaving host stays until the next checkpoint is complete.

**Tests.** `host_that_is_lost_between_a_move_and_the_next_checkpoint_is_rebuilt` in `spare_shards.rs` is expected to fail.
