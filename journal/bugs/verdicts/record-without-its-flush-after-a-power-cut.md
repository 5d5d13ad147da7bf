# A power cut left a builder's report of a record without its flush

One of two trials with six power cuts each, partial writeback and no checkpoints ended with "rollback: builder 2 had reported slot 8 and restarted at slot 7 with an intact disk".
No client had seen a wrong answer, so the verdict was false.

A builder reports a record after its flush, which is not durable yet under the host journal. The kernel can write the event log back first.
Recovery cut each event log only at a record that no store of the host had committed. If another node's commit survived, the builder's event stayed.
That cause follows from the code and the message; the trial's files were overwritten by its later cuts.

Each log is now cut at the first record after the durable watermark that its own store lacks. The checker is unchanged.
`log_is_cut_at_the_first_record_that_is_neither_durable_nor_committed_by_its_own_node` covers the rule.

`record_whose_flush_was_not_durable_is_no_rollback_although_other_stores_have_it` writes the state that the race leaves: it kills a run, and appends a record that only other
stores have to a builder's event log. Without the fix, `resume` reports the same rollback. So the inferred cause suffices for the symptom. No test repeats the race itself.

Three trials with the fix passed, but so did two of an earlier build. That build synced the journal before every answer to a client, which probably made the race rarer.
