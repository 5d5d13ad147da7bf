# A virtual run could not be resumed after Ctrl-C while a node lagged

Found by an independent test of the operator's tools, by a model.

**Symptom.** `resume` said that a slot replays differently, and blamed changed files.

**Cause.** An interrupt writes the rows that still wait for late arrivals and saves, and `resume` required them to be equal in every column.

**Fix.** If rows differ, `resume` derives from the evidence how many were final at the interrupt. Those must be equal, and the later ones
must have the same record. The same applies to an interrupted replay. Omitting the early rows would have been simpler, but loses up to 256
rows of an interrupted run and does not help existing directories.

**Where else.** Runs of another build use the same comparison. `diff` still lists the early rows, whose cells do differ.

**Test.** `run_that_is_interrupted_while_a_node_lags_resumes_unless_a_row_was_changed`, which also edits a final and an early row. It was
not run without the fix. Both scripts pass.

**Cost.** In this case `resume` reads both recordings once more.

**Later.** The tolerance for rows that an interrupt cut short also applied to runs of another build, and replaced a row of 0.4.0 without a copy.
It now applies within one build only. `interrupted_virtual_run_finishes_and_loses_no_row` failed without that.
