# A fork swapped the starts of two changed faults with the same nodes

**Found by.** An independent test of [the previous fix of the pairing](tstudy-fork-new-fault-taken-for-changed.md), by a model.

**Symptom.** A fork changed an ended delay and one in progress. The one in progress started again, and the ended one did not. This was a regression of the previous fix.

**Cause.** The first listed fault with the same kind and nodes took the fault in progress.

**Fix.** Among those faults, the pairing prefers one that lasts beyond the fork, and then the one with the same seed.

**Tests.** `changed_faults_with_the_same_nodes_keep_their_own_starts` was seen to fail without the fix.

**Cost.** Not measured. Only the loading of a fork runs this code. A stored fork with such faults replays with the corrected ones.
