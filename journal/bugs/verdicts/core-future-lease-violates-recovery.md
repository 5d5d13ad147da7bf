# A lease from a fast clock gave a false violation of recovery

**Found by.** An independent test of the core, by a model.

**How it showed.** A validator that had prevoted 12 slots ahead rightly waited that long after its restart, and the run exited with 1.

**Cause.** The checker's five slots began at the restart, and ignored the lease (R1).

**Fix.** It derives the lease from the prevotes and votes for future slots, and begins the five slots at its end. The manual then also admitted the stall that over a third of fast clocks could cause, which [has since been fixed](../clocks/fast-clocks-stall-after-correction.md).

**Tests.** `validator_has_time_to_recover_after_the_end_of_its_lease` in `crates/virtual/tests/future_slots.rs` failed without the fix. Its twin, `validator_that_does_not_sign_after_those_slots_violates_recovery`, still gets the violation.
