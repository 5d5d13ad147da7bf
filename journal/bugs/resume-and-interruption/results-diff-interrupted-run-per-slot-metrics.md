# `diff` understated the traffic and profit of an interrupted run

**Found by.** An independent test of research results, by a model.

**Symptom.** A run that was interrupted after a tenth of its slots showed a tenth of the traffic per slot.

**Cause.** The totals cover the rows, but were divided by the scenario's `slot_count`.

**Fix.** They are divided by the number of unmarked rows. The sum of the summary's outcomes was tried first, and failed the test: `unsaved`
includes the slots that never ran.

**Tests.** `traffic_of_an_interrupted_run_is_per_simulated_slot`. The finder's script passes.

**Cost.** None.
