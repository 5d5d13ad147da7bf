# A coordinator that had been stopped ended a healthy run

**Found by.** An independent test of several hosts, by a model.

**Symptom.** After SIGSTOP for two minutes, the coordinator stopped a wall-clock run without naming a cause.

**Cause.** A host's silence was measured on the monotonic clock. The hosts had closed the idle connections, so the first request failed long
after the last answer.

**Fix.** The times of answers and failures come from a stopwatch that a thread reads 16 times a second, and that leaves out longer gaps. A
run that stops because hosts do not answer names one of them.

**Where else.** The loss of a host's disks, the start of launched hosts and the final audit use the same times. A host's `--linger` after
the run had the same mistake.

**Test.** `host_failures::time_in_which_the_coordinator_is_stopped_does_not_end_a_run_on_the_wall_clock`, which fails with the binary of
0.4.0.

**Script.** The unchanged script passed in its one run on the final fix.

**Cost.** One thread.
