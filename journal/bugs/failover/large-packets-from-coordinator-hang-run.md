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

That stopped the run, and moved no nodes. We also padded the supervisor's requests, which did move them, and [undid that](tlast-padding-saturates-slow-link.md).

**The second fix.** A failed read, a failed delivery of the plan or an incomplete checkpoint makes the coordinator probe the path. It sends a request of 9 kB, and small ones on a second connection meanwhile.

- The large one counts as lost if it times out after 5 s, each small one is answered within 0.5 s, and another host receives a large one. A slow link, a busy host and a stopped process delay the small ones too.
- After two or more such probes in a row that cover `--failover-timeout`, the supervisor counts the host as lost.
- That failover may only replay. If it lacks a majority, shards or a part of the checkpoint, the next attempt includes the host again, and the timeout of the first fix applies. It is not tried again until a large request has arrived.

The coordinator now also prints the warnings of a recovery during the final check.

**What remains.** The run still stops, with its cause, on the wall clock, if the loss affects every host, or if it precedes the coordinator's first generation. A failed message of the supervisor alone starts no probe.
A round trip above 0.5 s gives no result.

**Cost.** A run without failed requests and checkpoints sends no probe. Otherwise a host that answers quickly gets 9 kB at most every 5 s, and once more for each probe of another host that was lost. A failover that is refused costs one replay.

**Tests.** `read_that_keeps_failing_on_a_host_that_answers_polls_stops_the_run`
and `plan_that_never_reaches_a_host_that_answers_polls_stops_the_run` were seen to fail with the timeout disabled.
`counts_only_the_time_in_which_the_host_answers_and_no_recovery_advances` came with the timer. Under `wall`, the finder's script exits with 3 and names the host and the failed read, in 1 of 1.

With the second fix the script exits with 0 under `paced`, and so does a variant with 150 slots in which the host is replaced in slot 49. The script of the slow uplink still passes in 12 s, without a lost host.
`packet_loss_scenarios.rs` has the supervisor's side, and the tests of `path_probe.rs` have the probe. Two mutations of the supervisor make the former fail. The latter do not compile without the fix, so they were not seen to fail. No test of the project drops real packets.
