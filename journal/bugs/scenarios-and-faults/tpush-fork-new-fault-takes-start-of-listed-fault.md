# A fork's new fault counted from slot 1 if it was listed before a fault with slots

**Found by.** An independent test of [the previous fix of the pairing](tstudy-fork-new-fault-taken-for-changed.md), by a model.

**Symptom.** A new crash with a `duration` ended early if it was listed before an unchanged crash with `slots = "1-12"`.

**Cause.** The pairing skipped the listed faults with `slots`, so the new fault took the unchanged one by its seed.

**Fix.** The pairing covers all listed faults.

**Tests.** `new_fault_does_not_take_the_start_of_a_listed_fault_with_slots` was seen to fail without the fix.

**Cost.** Not measured. Only the loading of a fork runs this code. A stored fork with such faults replays with the corrected ones.
