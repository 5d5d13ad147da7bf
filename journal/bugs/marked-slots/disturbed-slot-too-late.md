# Rows before `disturbed_from_slot` changed

**Found by.** A review of the deleted tests, by a model.

**Symptom.** A validator was paused in slots 6 to 30, and another build resumed the run in slot 24. `disturbed_from_slot` was 24, yet the slowest save of slot 7 was 22.5 ms instead of 6,912 ms.

**Cause.** A row waits for the saves of paused nodes, and a restart ends that wait. The code that ranked such saves last was deleted with the prediction of changed slots.

**Fix.** A restart disturbs the run from the first row that still waits.
Test: `restart_of_a_paused_node_disturbs_the_rows_that_wait_for_its_saves`.

**The times to save.** That fix left the prevented saves out, so the summary's p99 was 916 ms instead of 6,624. `lost_saves.rs` again ranks them last if their node was paused
or behind the chain. That now starts where the node's event log ends, and includes marked rows. The three deleted tests are back with their workloads. They compare the times to save of
every row, instead of every column of the unmarked rows.
