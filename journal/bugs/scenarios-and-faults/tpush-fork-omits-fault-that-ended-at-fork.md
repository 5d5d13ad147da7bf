# A fork omitted a changed fault that had ended exactly at the fork's slot

**Found by.** An independent test of [the previous fix of the pairing](tstudy-fork-new-fault-taken-for-changed.md), by a model.

**Symptom.** A fork shortened a crash that had ended at the start of the fork's slot. The crash did not start again, and nothing warned.

**Cause.** A fault counted as in progress if it applied at the end of the previous slot.

**Fix.** A fault that ends exactly at the fork has ended, unless the fork extends it.

**Tests.** `changed_fault_that_ended_exactly_at_the_fork_starts_again_unless_it_is_extended` was seen to fail without the fix.

**Cost.** Not measured. Only the loading of a fork runs this code. A stored fork with such faults replays with the corrected ones.
