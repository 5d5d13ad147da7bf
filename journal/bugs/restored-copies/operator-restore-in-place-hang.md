# `resume` hung after a backup was restored over the run

Found by an independent test of the operator's tools, by a model.

**Symptom.** No node started, and no message or timeout followed.

**Cause.** The clock file of the abandoned attempt made the agent take itself for a host that joins late.

**Fix.** On one machine that file proves that the stores were set back behind what clients may have seen, so `resume` refuses. Deleting the
file would have ended the hang too, and started a second chain.

**Where else.** On several hosts the run directory may have any age, so `resume` resets the clock file of the attempt that it begins.

**Test.** `resume::refusal_names_its_cause_and_changes_no_file`. It fails with the program of 0.4.0. The script passes.

**Cost.** A backup must be restored into an empty directory.
