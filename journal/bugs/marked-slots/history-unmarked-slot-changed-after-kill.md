# A recovery that a fault delayed emptied an unmarked slot

**Found by.** An independent test of client histories under failures, by a model.

**Symptom.** A validator was killed while its clock was ahead. Its slot 43 was empty, unmarked and fault-free, 24 slots after the marks had
ended.

**Cause.** A failure forgot a node as soon as a fault could explain its slow recovery.

**Fix.** The node stays pending, and the failure is suspended. A suspended failure marks the slots that the recovering validator should have
proposed, and outside a partition those in which a quorum is short only of recovering validators. When the fault ends, it marks the rest of
the recovery.

**Where else.** The rule is the same for `partition`, `delay`, `loss`, `pause` and a missing quorum, and for every kind of restart. A node
that a `crash` holds down is still released, because the undisturbed run restarts it too. Inside a partition the checker does not know the
sides, so a side that lacks its quorum only for a recovering validator is not marked.

**Test.** `recovery_that_a_fault_delays_marks_the_slots_of_its_proposer_and_those_after_the_fault`.
`slow_recovery_marks_slots_unless_a_fault_explains_it` expected the bug, and now also expects the marks of slots 14 and 15. The tests were
not run without the fix.

**Script.** The unchanged script passes.

**Cost.** A failure during a fault can mark more than six slots.
