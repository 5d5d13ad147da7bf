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

The run itself was not reproduced, so which of the two it was is unknown.

## A defect after all

The supervisor's simulation reproduces slow commits without any loss. Each message took a uniformly random time up to the limit below, in order. The table has the longest wait for a bound,
as the range over six seeds. The first row ran for 200 s and the others for 100 s. Four latencies should suffice.

| Longest latency | 0.4 s | 0.6 s | 0.8 s | 1 s | 1.4 s |
|---|---|---|---|---|---|
| Today | 1.1 to 1.3 s | 4.1 to 6.0 s | 5.3 to 7.6 s | 2.7 to 17 s | 2.6 to 17 s |
| Longer election rounds after late heartbeats | 1.0 to 1.2 s | 1.5 to 4.8 s | 5.4 to 6.4 s | 7.1 to 14 s | 7.8 to 14 s |
| All timers of the library doubled until they exceed the round trip | 1.0 to 1.3 s | 1.5 to 1.8 s | 2.1 to 4.8 s | 2.2 to 7.2 s | 5.0 to 7.7 s |
| The leader drops a `Promise` or `PrepareReq` that predates its answer | 1.0 to 1.2 s | 2.4 to 3.1 s | 3.7 to 4.7 s | 2.7 to 4.1 s | 2.5 to 3.7 s |

**Cause.** The guess that elections alone explain it was wrong: with stable elections the commits stayed slow. OmniPaxos repeats `PrepareReq`, `Prepare` and `Promise` every 0.3 s, and starts a session for each `Promise`.
The follower joins the first session, takes the next for a lost message, and asks again. One change of the leader starts that loop, and round trips of about one election timeout cause such changes.

The last option needs no timer: each message carries the latest sequence number that its sender has received from the recipient. What remains with it is probably the elections.

None of the three removes the wait alone. The last also changes 93 of 200 random histories and four of the eleven seeds that tests keep for earlier bugs, so the bug stayed open in 0.6.0.

## The fix

Each voter measures its round trips with the library's heartbeats, and slows the library's timers until a repetition takes at least one round trip. Only while they are slowed does the leader drop stale requests,
so the seeds keep their histories. One late reply does not count.

The table has the longest wait for a bound in 100 s, as the range over twelve seeds with three to five hosts. The first row had a failover timeout of 1.5 s, and the others of 10 s.

| Longest latency | 0.4 s | 0.6 s | 0.8 s | 1 s | 1.4 s |
|---|---|---|---|---|---|
| Before, with a latency that rises gradually | 1.1 to 1.3 s | 3.3 to 5.6 s | 4.3 to 6.1 s | 5.1 to 13 s | 2.9 to 22 s |
| Now | 1.0 to 1.3 s | 1.2 to 1.8 s | 1.8 to 2.2 s | 1.9 to 3.1 s | 3.4 to 4.2 s |
| Now, with a latency that rises at once | 1.0 to 1.2 s | 1.5 to 1.7 s | 1.8 to 3.6 s | 2.2 to 4.7 s | 3.4 to 8.8 s |

**Cost.** On such a network, an election round takes up to 8 s instead of 1 s.

**Test.** `bound_takes_a_few_latencies_on_a_slow_network`, which was expected to fail before.
