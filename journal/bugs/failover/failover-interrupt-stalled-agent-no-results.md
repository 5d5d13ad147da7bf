# A stalled agent left a run on one machine without results

**Found by.** An independent test of failovers, by a model.

**Symptom.** Ctrl-C took `--host-timeout` plus 12 s, and wrote no `summary.json`. Neither did the timeout itself.

**Cause.** Only a run on several hosts wrote results after the error of `wait_for_stop`.

**Fix.** The coordinator kills an agent that has not stopped in time, and writes incomplete results with that cause. After Ctrl-C the agent has 12 s
to begin its stop.

**Where else.** The same path covers an agent that stalls after the last slot.

**Test.** `interruption::ctrl_c_during_a_stall_of_the_agent_writes_incomplete_results`, which fails without the fix.

**Script.** The unchanged script passed in 3 of 3 runs, and once with `--no-interrupt`.

**Cost.** None.
