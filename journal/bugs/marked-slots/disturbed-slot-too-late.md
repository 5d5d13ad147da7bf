# Rows before `disturbed_from_slot` changed

**Found by.** A review of the deleted tests, by a model.

**Symptom.** A validator was paused in slots 6 to 30, and another build resumed the run in slot 24. `disturbed_from_slot` was 24, yet the slowest save of slot 7 was 22.5 ms instead of 6,912 ms.

**Cause.** A row waits for the saves of paused nodes, and a restart ends that wait. The code that ranked such saves last was deleted with the prediction of changed slots.

**Fix.** A restart disturbs the run from the first row that still waits. The times to save of those rows omit the prevented saves, as they do after a `crash` fault.
Test: `restart_of_a_paused_node_disturbs_the_rows_that_wait_for_its_saves`.
