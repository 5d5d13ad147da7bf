# `resume` waited for a replay until `--host-timeout`, after two kills during the final check

**Status.** Open. No fix was tried, and the cause was not traced.

**Found by.** `launcher_starts_a_host_again_while_the_final_check_blocks_the_coordinator`, in one of three runs of `.ci/run`. Its files were not kept.

**Symptom.** One of two hosts was killed during the final check, and the launcher started it again. The coordinator was killed as soon as that host listened. `resume` then stopped after 120 s, because the clock
had waited "for the replay from the last checkpoint". All ten rows existed, and the verdicts were incomplete. A second `resume` was not tried.

**Test.** That test is unchanged, and so can fail again. The bug is a race, and has no deterministic test.
