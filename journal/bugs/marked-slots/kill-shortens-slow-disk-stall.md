# A kill shortened a stall under `slow-disk`, and the rest of the stall was unmarked

**Found by.** An independent test of the marks of unplanned failures, by a model.

**Symptom.** With a `slow-disk` of 5 s on all validators in slot 8, killing that slot's proposer in slot 7 made the unmarked slots 14 and 15 proven instead of empty.

**Cause.** Without a block, no second fsync waits behind the first, so the stall is shorter. The marks ended with the shorter stall.

**Fix.** A pending slow fsync counts as a timing fault. A stall after a marked block extends the marks beyond the recorded end of all such fsyncs.

**Tests.** `stall_after_a_marked_block_is_marked_while_slow_fsyncs_can_be_pending`. `stall_under_a_timing_fault_is_marked_after_a_marked_block`
expected too few marks under `slow-disk`, and now expects three more.

**Cost.** That end is an upper bound, so the last marked slots can be unchanged.
