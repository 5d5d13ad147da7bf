# Replacing one disk at a time was reported as exceeding the fault model

**Found by.** An independent test of storage, by a model.

**Symptom.** A validator was `ready` at 12% of a slot, the next disk was erased at 40%, and the summary counted both as faulty.

**Cause.** The checker joined the losses of a slot with the validators that were unrepaired at its start.

**Fix.** A validator does not count with the first loss of a slot if the slot of its own loss was saved by then, it repaired no shard afterwards, and the
audit after the slot finds all its shards.

**Where else.** The guard of a failover asks the hosts, and does not use this set.

**Test.** `repair_that_ends_before_the_next_loss_of_the_same_slot_does_not_count_with_it` also has the real excess for each of the three conditions.
The script passes.

**Cost.** None.
