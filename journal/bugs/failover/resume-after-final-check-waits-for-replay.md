# `resume` waited for a replay until `--host-timeout`, after two kills during the final check

**Found by.** `launcher_starts_a_host_again_while_the_final_check_blocks_the_coordinator`, in one of three runs of `.ci/run`.

**Symptom.** One of two hosts was killed during the final check, and the launcher started it again. The coordinator was killed as soon as that host listened. `resume` then stopped after 120 s, because the clock
had waited "for the replay from the last checkpoint". All ten rows existed, and the verdicts were incomplete.

**Reproduction.** The test passed 24 times in a row, and so did 36 runs with other delays before the coordinator's kill. The hang appeared once the host's kill was delayed by 300 ms, so that the other host had
the request to stop by then.

**Cause.** `resume` then sends a plan with that request, and the new host process goes to the phase `Stopped` before its admission. `begin_replay` set the phase to `Running`, which otherwise implies that the
plan has the start of slot 0. The new coordinator learns that time at the admission, and sends it up to 100 ms later. In between, the agent took the pending generation and dropped it, because it had no clock.

**Fix.** Without that time, `begin_replay` sets the phase to `Listening`, and the usual transition follows. No other code sets `Running`.

**Test.** `final_check::host_that_restarts_after_all_nodes_have_stopped_replays_for_the_next_coordinator` hung in 6 of 12 runs without the fix, and passed 20 of 20 with it. It is not deterministic without
the fix, because the agent has no harness that orders a supervisor's output and a plan. The first test is unchanged.

**Cost.** None.
