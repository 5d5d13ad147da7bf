# Lead: the clock of four hosts waited 8 s with no cause

**Found by.** `run_that_loses_too_many_hosts_stops_and_resumes`, once, at a load average of 400.

**Symptom.** Long after its `resume`, the run stopped at its `--host-timeout` of 8 s, because its hosts "all answer and report no cause".

**What the files show.** The watermark of every host was exactly the start of slot 108. The checker had checked slot 107, no fault remained, and the last
checkpoint was 9 s old. That leaves the bound, so the replicated log probably committed nothing for 8 s.

**Open.** It was not reproduced. Slow syncs, repeated elections and a lost proposal all fit. No host reports a wait for the bound as a cause.
