# `diff` listed false differences for a sorted `slots.csv`

**Found by.** An independent test of the research commands, by a model.

**Symptom.** After a copy of a run had its `slots.csv` sorted by outcome, `diff` listed slots whose outcomes differed from the original's.

**Cause.** `diff` pairs rows by position, and `read_rows` returned them in the order of the file.

**Fix.** `read_rows` sorts by slot, and refuses a gap or a duplicate.

**Where else.** `report`, `explain`, a sweep's paired differences and a virtual `resume` read through the same function. `check` still reads the file's own order, so it reports
a sorted file as changed.

**Test.** `row_order_is_no_difference` and `duplicate_row_is_an_error`. They were not run without the fix; the symptom was reproduced with the earlier binary.

**Cost.** None.
