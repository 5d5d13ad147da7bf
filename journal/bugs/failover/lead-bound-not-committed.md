# Lead: the clock of four hosts waited 8 s with no cause

**Found by.** `run_that_loses_too_many_hosts_stops_and_resumes`, once, at a load average of 400.

**Symptom.** Long after its `resume`, the run stopped at its `--host-timeout` of 8 s, because its hosts "all answer and report no cause".

**What the files show.** The watermark of every host was exactly the start of slot 108. The checker had checked slot 107, no fault remained, and the last
checkpoint was 9 s old. That leaves the bound, so the replicated log probably committed nothing for 8 s.

**Experiment.** Four supervisors and a coordinator committed one input after another for 40 s, while each request took a uniformly random time.
Nothing was lost, and no sync was slow.

| Mean time of a request | 100 ms | 200 ms | 300 ms | 500 ms |
|---|---|---|---|---|
| Slowest commit, with 8 messages a request as today | 0.8 s | 1.9 s | 4.7 s | 20 s |
| With the whole queue in one request | | | 5.4 and 6.7 s | 5.9 to 7.3 s |

A commit takes about five requests in a row, and more once heartbeats miss the election timeout of 1 s. So threads that wait half a second for a core explain
the stop without any defect. The first guess, that the queue behind the batches of 8 grows without limit, explains only the worst case, and the batches stay.
A checkpoint, which that test takes every 2 s, would also hold the watermark at the start of a slot.

**Change.** Each host reports whether its clock stands at the bound or at a checkpoint, and the timeout names that. A shorter wait stays unnamed, because it
would be recorded as an unplanned failure.

**Open.** The run itself was not reproduced, so which of the two it was is unknown.
