# A download waited as long as the run's clock, and timed out just after a recovery

**Found by.** A model, from the code. Another model reproduced it with 12 validators, and found the second symptom.

**Symptoms.** In each case, too few validators answered a download.

| Case | Before | After |
|---|---|---|
| Three of four hosts and the coordinator are suspended. | No answer for 600 s, until the host's `--linger` ended | `not_ready`, which names the clock |
| Only those hosts are suspended. | No answer for 120 s, until `--host-timeout` stopped the run | Not run |
| On one machine, 11 validators are suspended, and are replaced after 30 s. | `payload_timeout` after 35 s, although they ran again | The payload after 34 s |

**Cause.** A timeout must pass on both clocks, and nothing in the API bounded the wait for the run's clock.
During that wait the timeout passed on the wall clock, and the delay between two requests to a validator doubled up to 32 s. After the recovery,
the run's clock caught up with 10 s before the next request.

**Fix.** A download gets `not_ready` once the run's clock has not advanced for 60 s, the target for a failover, or for the timeout if that is longer.
A new generation restarts each collection of shards, and grants a started retrieval another timeout.

**Tests.** `download_gets_not_ready_while_the_run_clock_keeps_waiting`, `retrieval_restarts_in_a_new_generation` and `download_outlasts_a_timeout_that_includes_a_recovery`
each failed without the fix. Two assertions of `expires_once_the_timeout_has_passed_on_both_clocks` required the unbounded wait.
Their clocks are now in `expires_once_the_run_clock_has_waited_for_a_minute_without_progress`.

**Cost.** A download that needs validators of a host that stalls for over 60 s must be repeated. A recovery discards the shards that a download has collected.

[Another fix](t4clients-download-backoff-outlasts-outage.md) shortens the backoff outside a recovery.
