# A shortened run failed every value of a search

**Found by.** An independent test of the fixes of research results, by a model.

**Symptom.** With a fault in slots 99 and 100 of 300, no value satisfied the constraint.

**Cause.** A value with an incomplete run fails, and the exploration cut its runs during the recovery.

**Fix.** Only runs of the full length count as incomplete.

**Tests.** `exploration_that_ends_inside_a_fault_does_not_fail_the_value`. The finder's script passes.

**Cost.** None.
