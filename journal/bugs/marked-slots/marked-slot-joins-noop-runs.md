# A marked proven slot joined two runs of no-ops

**Found by.** A reading of the code, by a model.

**Symptom.** `noop_run_lengths` had one run of two for a no-op, a marked proven slot and another no-op.

**Cause.** A marked row was skipped before it could end the run.

**Fix.** Every proven row ends the run.

**Test.** `marked_proven_slot_ends_a_run_of_noops`. It was not run without the fix.

**Cost.** None.
