# One damaged checkpoint object made every later checkpoint unusable

**Found by** an independent test of storage, by a model.

**Symptom.** A bit flipped in a file of `checkpoints/objects`. Five checkpoints later a node was killed, and the run was disturbed.

**Cause.** Checkpoints share objects by their hash. For an object that the process had once written or read, a new checkpoint only tested
that its file exists.

**Fix.** Each new part reads and verifies every object that it shares, and writes a damaged one again. So does the writer of a run
directory's checkpoints, which the virtual engine uses too.

**Cost.** A host reads its whole part and its copies at each checkpoint, in the background, and these grow with the run. Those reads
were [bounded later](hosts-checkpoint-rereads-spare-shards.md).

**Tests.** `new_part_replaces_the_damaged_objects_that_it_shares_with_an_earlier_one` and `writer_replaces_its_own_damaged_objects`. Both
failed without the fix.

The finder's script needs a run that is slow enough for five checkpoints, and errs on idle cores. `checkpoint_that_follows_a_flipped_bit_in_a_shared_object_replays_a_killed_node`
replaces it, and holds the clock. It flips a bit in every object, requires that one of them is still in use five checkpoints later, kills a node and compares the rows with a virtual run.
It fails with the program of 0.6.0, as the script did.

**A deadlock that the fix caused.** The verification ran on the thread pool while it held the deletion lock. A deletion that waited for that lock blocked the writes of other parts, which occupied every thread of the pool.
The host then stored no further checkpoint. A new process test hit this in 2 of 7 runs on three loaded cores. The lock is now released first. `deletion_does_not_wait_for_the_verification_of_a_new_part` failed without that.
