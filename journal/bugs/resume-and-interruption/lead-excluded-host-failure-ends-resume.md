# `resume` exited because a host that had left the run could not start

**Found by.** An independent test of the known leads, by a model.

**How it showed.** "host 2 cannot start", and status 2, although hosts 0 and 1 had the whole run.

**Cause.** Until the log is read, every host of the old plan counts as a member, and the failure of any member ended the start.

**Fix.** In a resumed run on the protocol clock, the failures of fewer than half of the hosts are warnings. The supervisor treats those hosts as silent.

**Cost.** A current member that cannot start is replaced after `--failover-timeout`, and its stores are rebuilt, as if it had not answered.

**Tests.** `resume_continues_although_a_host_that_has_left_cannot_start` in `tests/cli/host_restart.rs`. It failed with the program of 0.6.0.
