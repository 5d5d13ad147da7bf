# The failed disk of a validator that a fault held down stopped the run

Found by an independent test of storage, by a model.

**Symptom.** The run and every `resume` exited with 3 while that store was unreadable, although the other stores sufficed. Version 0.4.0 did not have this.

**Cause.** The checker did without an unreadable store only if the last entry of the node's event log was an unplanned exit.

**Fix.** It also does so after an outage that a fault has caused, and in both cases until the node's next event, across `resume`. A shortage of holders still counts only if every
store is readable (`unreadable_store_of_a_failed_node_is_an_error_only_if_too_few_holders_remain`).

**Test.** `store_is_optional_from_an_exit_or_a_fault_until_the_next_start`, which does not compile without the fix. The script passes.

**Cost.** None.
