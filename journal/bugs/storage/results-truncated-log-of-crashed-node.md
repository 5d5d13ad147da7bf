# A truncated event log of a crashed node disturbed the run

Found by an independent test of the results, by a model. Version 0.6.0 has it too.

**Symptom.** On one machine, a validator's `events.log` is truncated while a `crash` fault has stopped it, and it restarts before
the checker reads that slot. The correct replay counts as different, so the run is disturbed and exits with 3. One random trial with
`disk = "corrupt"` instead exited with 1 for a false rollback, because the checker had not seen `DiskLost`. That did not repeat in
three attempts.

**Cause.** Only an open `EventLogWriter` notices a truncation, and a crash closes it. The host and the new process take the short
file for the whole log, append a valid segment, and overwrite the length in the clock table. `ReplayedLog` then expects the later
`Started` as the first event after the checkpoint.

**Fix.** A writer compares the file with the length in the clock table when it opens it, and leaves a shorter one unchanged. The node
then fails its start, which causes a replay, as a truncation under a running node does. The host skips its own entries, which the replay
writes too. It now also publishes the length after them, so the loss of `DiskLost` alone is noticed. A replay and a restart from the
disks, which may shorten the file, reset the length first.

**Rejected.** Letting `ReplayedLog` accept a gap before a restart would also accept a replay that really differs, and would leave the
false violation.

**Cost.** None without damage.

**Test.** `replayed_log::tests::log_that_was_truncated_between_two_writers_is_no_mismatch` of `slotsim-node`, and
`damaged_progress::event_log_that_is_truncated_during_a_crash_is_written_again`. Both failed without the fix.
