# Attacks were counted in marked slots

**Found by.** An independent test of research results, by a model.

**Symptom.** A killed recipient gave two missed `split-view` attacks.

**Cause.** The tally did not test whether a row is marked.

**Fix.** It leaves marked rows out.

**Where else.** The outcome counts of `nodes.csv` leave them out too.

**Test.** `attacks_in_marked_slots_are_not_counted`. The tests were not run without the fix.

**Script.** The unchanged script passes.

**Cost.** None.
