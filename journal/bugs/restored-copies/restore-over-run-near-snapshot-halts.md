# A copy from just before a snapshot can be restored over its run

**Found by.** An independent test of `resume`, by a model.

**Symptom.** With retention, a suspended run was copied in slot 15, killed in slot 22 and overwritten with the copy, which the manual
forbids. `resume` accepted it, and no further slot was saved.

**Cause.** `compare_store_files` tolerates files of one slot, or 2 s on the wall clock, after the end of the clock, and more after clock
offsets. The snapshot of slot 16 of the abandoned chain is within that.

**Fix.** A store creates archive and snapshot files only for committed slots, so a file of slot S proves that a quorum has flushed a lock in
slot S or later. `find_file_above_locks` gives that slot to the comparison of locks, which needs no clock.

**Where else.** A kill or a power loss can keep a file and erase its commit from the log, but not the voters' locks, which precede their votes. Recorded
and declared disk losses stay exempt. One machine and several hosts share the comparison.

**Tests.** `snapshot_above_every_lock_is_refused`, which failed before, and its twin `snapshot_of_a_commit_that_no_log_shows_is_accepted_if_its_voters_have_their_locks`.
`store_file_of_a_slot_that_no_clock_had_reached_is_refused` required that files above every lock are accepted. It keeps its cases and results, and the other validators now have
their locks in the file's slot. The script passes on both clocks, and so does its control.
We also killed five runs 315 times just after a new store file appeared, with equivocators, stale and empty disks, on three hosts and on the wall clock. `resume` refused none.

**Cost.** None.
