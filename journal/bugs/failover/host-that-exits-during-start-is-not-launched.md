# A launched host that exited during the start was not launched again

Found by an independent test of the operator's tools, by a model, and reproduced on the real programs.

**Symptom.** A launched host got SIGTERM before the clock ran. `run` waited for `--host-timeout` and exited with 2. After the admission, it continued only by a failover.

**Cause.** The launcher started each host once before the admission, and none between the admission and the start of the clock.

**Fix.** Until the clock runs, the launcher starts a host once more if it has answered since its launch and has exited without an error.

**Limit.** A host that exits before its first answer cannot be told from one that the launcher has yet to start, so `run` still times out and names it. `run` also still fails at once if the process that it has started for that host ends, as with `--ssh`.

**Test.** `host_that_exits_without_an_error_during_the_start_is_launched_once_more` failed without the second launch.
