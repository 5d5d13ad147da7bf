# Subscribers and downloads on one node made its retrievals time out

**Found by.** An independent test of the API, by a model.

**Symptom.** With 1,100 subscribers and 150 downloads on one core, a node answered `payload_unavailable` for payloads that it held, its streams were silent for
14 to 18 s, and a fault-free run exited with 1.

**Cause.** The node's thread wakes every subscriber for each saved slot. While other tasks are runnable, Tokio's default polls one such task for every 31 others.
The node's answer to a retrieval waited behind them, and the request's timer did not.

**Fix.** The two kinds of task alternate. A stream whose previous part was under 8,000 bytes also skips the throttle, which admits one stream in each iteration of the
scheduler. Replays and ranges, whose batches are larger, still pass through it.

**Where else.** The answers to lookups use the same queue.

**Tests.** `busy_task_runs_once_for_each_task_that_another_thread_has_scheduled` and `only_a_part_after_a_large_one_waits_for_other_requests`. They do not compile
without the fix. The script passes: each download took at most 0.6 slots, and no stream was silent for over 1.7 s.

**Cost.** None was measured.
