# A truncated event log of a crashed node disturbs the run (open)

Found by an independent test of the results, by a model. Version 0.6.0 has it too.

**Symptom.** On one machine, a validator's `events.log` is truncated while a `crash` fault has stopped it, and it restarts before
the checker reads that slot. The correct replay counts as different, so the run is disturbed and exits with 3. One random trial with
`disk = "corrupt"` instead exited with 1 for a false rollback, because the checker had not seen `DiskLost`. That did not repeat in
three attempts.

**Cause.** Only an open `EventLogWriter` notices a truncation, and a crash closes it. The host and the new process take the short
file for the whole log, append a valid segment, and overwrite the length in the clock table. `ReplayedLog` then expects the later
`Started` as the first event after the checkpoint.

**Not fixed.** No fix was built. Letting `ReplayedLog` accept a gap before a restart would also accept a replay that really differs,
and would leave the false violation. A writer could instead compare the file with the published length when it opens it, and mark the
gap as damage. That needs every legitimate shortening, by a replay or a power loss, to reset the length first, which was not verified.

**Test.** `replayed_log::tests::log_that_was_truncated_between_two_writers_is_no_mismatch` of `slotsim-node` is expected to fail.
