# A replaced coordinator called a fault command's outcome unknown

**Found by.** `replaced_coordinator_on_the_wall_clock_exits_and_accepts_no_fault`, in CI and in at least four of six further runs.

**Cause.** The coordinator submitted the command before it had learned of its successor. Since an interrupted commit counts as unknown, `slotsim fault` exited with 3
instead of 2, although the command could never take effect.

**Fix.** The coordinator first commits a barrier, and submits the command only after that. The test is unchanged. A command costs one more round of the log.
