# A fork moved the offset of a clock drift to a new drift that was listed before it

**Found by.** An independent test of [the previous fix of the pairing](tstudy-fork-new-fault-taken-for-changed.md), by a model.

**Symptom.** The clocks of the unchanged `clock-drift` stepped back to 0, and those of the new one stepped to its offset.

**Cause.** Drifts had their own pairing, which ran in the order of the list, so the new drift took the old one by its seed.

**Fix.** One pairing decides the starts, the clock offsets and the warning of an ended fault. The warning had its own pairing too, and missed a new fault with the nodes of an unchanged one.

**Tests.** `new_clock_drift_does_not_take_the_offset_of_a_listed_one` and `lists_an_ended_new_fault_with_the_nodes_of_an_unchanged_one` were seen to fail without the fix.

**Cost.** Not measured. Only the loading of a fork runs this code. A stored fork with such faults replays with the corrected ones.
