# A search did not say that its fault was dropped

**Found by.** An independent test of the fixes of research results, by a model.

**Symptom.** With `--slots 50`, a search confirmed a value of a fault in slots 99 and 100.

**Cause.** It never read `dropped_faults`.

**Fix.** It prints the same line as a sweep.

**Tests.** `names_the_fault_that_slots_dropped`. The finder's script passes.

**Cost.** None.
