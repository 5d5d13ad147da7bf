# Renaming a running run sealed a false gap

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** After `mv` of the run directory, `run` exited with 2 and `resume` reported gaps in every node's records.

**Cause.** The reader of an event log took a missing file for one without new entries, so the checker recorded empty slots.

**Fix.** A log that was read before and is now missing is an error, unless its last entries say that the node is down. The read is repeated
for 3 s, and the run then stops before it records the slot. An audit is not recorded if the run directory is gone. An unreadable manifest no
longer changes the exit status.

**Where else.** One moved node directory takes the same path. A host keeps its reader after a failed read and fails the request, so the
coordinator treats it as silent.

**Test.** `missing_log_is_an_error_unless_its_node_is_down_and_a_replaced_one_is_a_recorded_loss`. The checker's rules for gaps and
rollbacks are unchanged, and so are their tests. The tests were not run without the fix.

**Script.** The unchanged script passes.

**Cost.** None.

A lead also named exit status 2 after `ENOSPC`. A run whose file system we filled after its start now exits with 3 and names `evidence.bin`.
