# A validator that was down across a `resume` stood in for missing votes

**Found by.** The [unreleased work](../../decisions/unreleased-fixes.md) after 0.4.0, by a model.

**Symptom.** The checker could pass a block that lacked one vote or its only `timely` view.

**Cause.** After a `resume`, a node counts as unobserved until it logs a start, and the checker assumes its votes. A node that a `crash` fault holds down logs none.

**Fix.** When the marks of a restart end, the nodes that a fault holds down count as observed.

**Test.** `validator_that_a_fault_holds_down_across_a_resume_stands_in_for_no_later_vote_or_view`. We did not run it without the fix.

**Cost.** None.
