# A copy from just before a snapshot can be restored over its run

**Found by.** An independent test of `resume`, by a model.

**Symptom.** With retention, a suspended run was copied in slot 15, killed in slot 22 and overwritten with the copy, which the manual
forbids. `resume` accepted it, and no further slot was saved.

**Cause.** `compare_store_files` tolerates files of one slot, or 2 s on the wall clock, after the end of the clock, and more after clock
offsets. The snapshot of slot 16 of the abandoned chain is within that.

**Fix.** None has been tried yet. A snapshot block is committed, so a snapshot file above every lock of the run could be refused without any
clock.

**Tests.** `snapshot_above_every_lock_is_refused` is expected to fail.

**Cost.** None.
