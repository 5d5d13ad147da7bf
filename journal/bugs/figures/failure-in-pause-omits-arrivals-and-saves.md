# A failure during a pause understated the arrivals and times to save of unmarked rows

**Found by.** An independent test, by a model.

**Symptom.** One of 7 validators was paused in slots 6 to 20, which lasted 300 ms each. It was killed in slot 10, or the run was killed and resumed. The unmarked slot 17
had a `proof_p99_ms` of 3.1 instead of 1,208, and the unmarked slot 5 a `time_to_save_p99_ms` of 21.5 instead of 4,512.

**Cause.** An undisturbed node handles its waiting messages when the pause ends. Its arrivals then enter the rows that are not final, and its saves enter every row
that has waited for it. The failure discards those messages, and the rows took their percentiles over the other nodes.

**Fix.** When the pause ends, the failure marks the paused slots that have a block, are not final and lack the validator's proof arrival. In the other rows the lost saves
rank last, so each percentile either equals that of an undisturbed run or is empty.

| Rejected option | Reason |
|---|---|
| Rank the lost arrivals last | The counts of arrivals would still differ. A continued validator also reports only some payloads, so correct percentiles would become empty. |
| Mark the whole pause | One kill would remove the valid figures of up to 256 slots. The rows before the kill are already in the totals. |
| Use the saves after the restart | They include the recovery, so they are not the times of an undisturbed run. |

**Where else.** The rows also wait for a builder, and for a node that is behind for another reason, such as a partition. Their lost saves rank last too.

**Tests.** `failure_of_a_paused_validator_marks_the_rows_that_would_have_its_arrivals`, `saves_that_the_failure_of_a_paused_node_prevents_rank_last` and
`saves_that_the_failure_of_a_partitioned_node_prevents_rank_last` fail without the fix. `failure_after_a_pause_marks_no_row_that_has_the_arrivals_of_the_validator` limits the marks.
Four other tests of the checker and `node_that_is_killed_during_a_pause_does_not_mark_the_rest_of_the_pause` required those slots to be unmarked, and now require the marks.

**Cost.** Usually three more marked slots, and empty cells for the slowest saves.

**The summary.** `time_to_save_ms` and `wall_time_to_save_ms` of `summary.json` at first pooled only the measured saves, so their p99 and maximum were too low.
The lost saves now rank last there too, and so do those that a running node still owes at the end. A percentile that falls among them is null.
`summary_does_not_understate_the_saves_that_a_failure_prevents` was expected to fail. It now requires a median, and neither a p99 nor a maximum.

A model that had not written the change read the replaced test. It keeps the old inputs, and its expectation is stricter.
