# The wall time to save omitted a block that was saved only after its nodes restart

**Found by.** A model, during [the fix of the same omission in protocol time](core-restart-hides-time-to-save.md).

**Symptom.** A block that waits while nodes restart has no sample from them in `wall_time_to_save_ms` and `wall_time_to_save_p99_ms` of a live run, so the slowest saves can
be missing. `time_to_save_ms` and its columns have them.

**Cause.** A live node measures the wall time itself, and `Process::log_event` treats every slot before the node's start as catch-up. Only the checker knows whether the chain had
saved the block by then.

**Fix.** A node also logs the wall time of each save of an earlier slot, as a measurement of its own kind. The recording counts it exactly if it counts that
save in `time_to_save_ms`.

**Cost.** One more entry of the event log for each block that a node saves during a catch-up.

**Test.** `block_that_is_saved_only_after_a_restart_has_a_wall_time_to_save` in `crates/live/node/src/reporting.rs`, and
`lost_saves::wall_time_of_a_save_after_a_restart_counts_unless_the_save_is_catch_up` of `slotsim-results`. Both failed without the fix.
