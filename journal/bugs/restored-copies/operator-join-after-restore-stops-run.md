# A join stopped a restored run if that machine had completed the discarded history

**Found by.** An independent test of the operator's tools, by a model. 0.6.0 did not have it.

**Symptom.** A run with a joined host completed. It was restored from before the join, and the same machine joined again with its old directory. The run stopped because "another coordinator has completed the run", and so did every `resume`.

**Cause.** `complete.json` names only the run. The supervisor accepted it from any host, whichever history that had completed.

**Fix.** A host reports the generation in which it saw the end, from its `state.json`. It counts only if the adopted log has that generation. An admission deletes the file before it changes `state.json`.
A standby ignores the file while any host is in a generation.

The process test then failed for a second cause, which 0.6.0 has too by its code. The machine had a third of the stake, and that many stores of another history stop a run. A running coordinator
now ignores those of a host that joins. `resume` still counts them, because they may show that its log is an old copy.

**Cost.** None.

**Tests.** `machine_that_has_completed_another_timeline_joins` in the simulation, and `machine_joins_a_restored_run_although_it_has_completed_the_discarded_one` with real hosts. The second was seen to fail without either part of the fix.
