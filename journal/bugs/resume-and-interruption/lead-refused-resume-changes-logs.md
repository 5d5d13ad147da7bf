# A refused `resume` changes the nodes' logs after a power cut (open)

**Found by** an independent test of the known limits, by a model.

**Symptom.** After a power cut and the loss of most stores, `resume` exits with 2, but has written to the logs of the remaining nodes.

**Cause.** The host applies its journal to the logs before it reports its stores, because only the two together show what is durable.
The writes restore flushed entries and erase unflushed ones, as the next successful `resume` would. No data is lost.

**Options.** No fix was built.

- Writing the old bytes back after a refusal could undo the journal under another process that has just applied it and is about to
  delete it. That would lose data.
- Applying the journal in memory is safe. Every reader before the admission must then use that view: the inventory, the verification of
  the checkpoint and the count of shards, which on one machine runs in the coordinator's process.

**Test.** `refused_resume::refusal_after_a_power_loss_changes_no_log`, which is expected to fail.
