# The wall time to save omits a block that is saved only after its nodes restart

**Status.** Open. No fix was tried.

**Found by.** A model, during [the fix of the same omission in protocol time](core-restart-hides-time-to-save.md).

**Symptom.** A block that waits while nodes restart has no sample from them in `wall_time_to_save_ms` and `wall_time_to_save_p99_ms` of a live run, so the slowest saves can
be missing. `time_to_save_ms` and its columns have them.

**Cause.** A live node measures the wall time itself, and `Process::log_event` treats every slot before the node's start as catch-up. Only the checker knows whether the chain had
saved the block by then.

**Test.** `block_that_is_saved_only_after_a_restart_has_a_wall_time_to_save` in `crates/live/node/src/reporting.rs` is expected to fail.
