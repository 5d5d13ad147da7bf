# A refused `resume` changed the nodes' logs after a power cut

**Found by** an independent test of the known limits, by a model.

**Symptom.** After a power cut and the loss of most stores, `resume` exits with 2, but has written to the logs of the remaining nodes.

**Cause.** The host applies its journal to the logs before it reports its stores, because only the two together show what is durable.
The writes restore flushed entries and erase unflushed ones, as the next successful `resume` would. No data is lost.

**Fix.** Until its admission the host applies the journal in memory. Every read of a log goes through one function, which adds those
staged writes, so the inventory, the verification of the checkpoint and the count of shards see the same stores as before. On one machine the
coordinator counts the shards in its own process, and stages the journal for that too.

**Rejected.** Writing the old bytes back after a refusal could undo the journal under another process that has just applied it and is about
to delete it. That would lose data.

**Cost.** Until the admission, the host keeps the flushes that the logs lack and the erased ends of the logs in memory.

**Test.** `refused_resume::refusal_after_a_power_loss_changes_no_log`, which failed without the fix.
