# A false violation of recovery after clocks had certified a future slot

**Found by.** An independent test of the core, by a model.

**How it showed.** A validator restarted during the stall that follows, and the run exited with 1.

**Cause.** The checker compared the number of the saved slot with the true slot of the restart, so slots that were saved before the restart counted as progress after it.

**Fix.** It records which future slots were saved when. Each of the limit's starts (restart, fault, queue drop, slow fsync, progress of the sync) is raised to the slot that was saved by then.

**Elsewhere.** `timeline/byzantine.rs` takes the minimum of the saved slot and the true slot minus 2, and faults apply by the node's clock, so it was left as it is.

**Tests.** `slots_that_were_saved_before_a_restart_are_no_progress_after_it` in `crates/virtual/tests/future_slots.rs` failed without the fix. Its twin, `validator_that_does_not_sign_after_those_slots_violates_recovery`, still gets the violation.
