# A longer fork that traced a new slot aborted

**Found by.** An independent test of research results, by a model.

**Symptom.** `fork --slot 21 --set slots=40 --set trace.slots=30` of a run of 20 slots aborted in the calibration, and so did `resume`.

**Cause.** An earlier period had its own length and the latest trace. Validation removed the trace, and the calibration did not.

**Fix.** `find_earlier_settings` gives no earlier period a trace, so every caller gets valid settings.

**Cost.** None.

**Test.** `longer_fork_that_traces_a_new_slot_can_be_calibrated` in `crates/model/scenario/tests/scenario/fork.rs`. It was seen to fail without the fix.
