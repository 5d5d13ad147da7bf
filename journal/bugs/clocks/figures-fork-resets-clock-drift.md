# A fork that changed a clock drift set the clocks back to zero

**Found by.** An independent test of research results, by a model.

**Symptom.** A fork that prolonged a `clock-drift` had 2 empty slots, where a new run with the longer fault had 8.

**Cause.** A changed fault is a new entry of the schedule, which counted its steps from the slot of the fork.

**Fix.** The new entry inherits the offset of the drift that it replaces, for the occurrence that spans the fork. Counting from the fault's own first slot was not built: a drift that a fork adds for all slots would then start with one large step.

**Cost.** None.

**Test.** `clock_drift_continues_from_its_offset_at_the_fork` in `crates/model/scenario/tests/scenario/fork.rs`, and the property test of forks in `crates/virtual/tests/theory/invariance.rs`. They were seen to fail without the fix.
