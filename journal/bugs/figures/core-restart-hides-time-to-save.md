# A crash of every node hid the time to save of the waiting block

**Found by.** An independent test of the core, by a model.

**Symptom.** A block that was saved after 15 s had no time to save, the maximum was 99 ms, and its 1,200 transactions counted as unsaved.

**Cause.** A node that restarted after a slot added no time to save to it, because that is usually catch-up. Here the block was saved only after the restart.

**Fix.** A save is catch-up only if the chain had saved the block by the end of the slot of the node's restart. The wall time to save [has its own fix](restart-hides-wall-time-to-save.md).

**Cost.** Blocks that wait in a stall get the samples of the nodes that restart during it.

**Test.** `block_that_waits_for_crashed_nodes_has_a_time_to_save_and_latencies` in `crates/virtual/tests/theory/transactions.rs`. It was seen to fail without the fix.
