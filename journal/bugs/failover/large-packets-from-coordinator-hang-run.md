# The final check waited for ever if the coordinator's large packets to one host were lost

**Found by.** An independent test of moves between hosts, by a model.

**How it showed.** Every packet above 1,500 bytes from the coordinator to one of three hosts was dropped. All slots ran, and the final check then waited without a warning or
a timeout. 0.6.0 hung too.

**Cause.** There were two. The supervisor's messages are small, so the failure detector saw a healthy host; [the earlier fix](settle-dropped-large-packets-stop-run.md) covered
only the mesh. And the coordinator repeated a failed read of a store, or a failed delivery of the plan, for as long as the host answered the small polls for events.

**Fix.**

- A read or a delivery of the plan that has failed for `--host-timeout`, whatever the reason, stops the run with the host, the request and the last error. The run can be resumed.
  Only time in which the host answers polls counts, and progress of a replay or a rebuild on any host restarts the timer. The supervisor still limits the wait for an admission.

The coordinator's other requests already ended: the copy of its checkpoint and the count of shards are tried once for each attempt, and polls have `--host-timeout`.

**Cost.** Such a path stops the run, and no nodes move. We also padded the supervisor's requests, which did move them, and [undid that](tlast-padding-saturates-slow-link.md).

**Tests.** `read_that_keeps_failing_on_a_host_that_answers_polls_stops_the_run`
and `plan_that_never_reaches_a_host_that_answers_polls_stops_the_run` were seen to fail with the timeout disabled.
`counts_only_the_time_in_which_the_host_answers_and_no_recovery_advances` came with the timer. Under `wall`, the finder's script exits with 3 and names the host and the failed read, in 1 of 1.
