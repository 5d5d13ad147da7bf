# `--host-timeout` stopped a run that was recovering

**Found by.** `run_survives_the_loss_of_two_of_four_hosts_at_once`, in four of ten runs at a load average of 600.

**Cause.** Two timers had to cover a whole recovery. The coordinator's monitor counted only the clock, the replay's time, the checker, the provers and the rebuild.
The test's 8 s therefore included the failover timeout and the lease, 3 s each, and left 2 s for all requests and for starting the nodes.
The supervisor's own timer started again only once, after the validation.

**Fix.** The supervisor starts its timer again whenever an attempt gets further than any before: another phase, another answer, or more of the log.
An attempt that is refused at the same step again makes no progress, so a refusal still ends the run. The monitor counts those steps, and the hosts' starts of generations, nodes and replays.

A host that keeps failing would repeat such steps forever. They therefore extend a wait to at most ten timeouts.

**The first fix was not enough.** Four copies of the process test ran on one core of a machine at a load of 300. None passed, with or without that fix. Five of the eight named a wait
for [the replicated log](lead-bound-not-committed.md); the causes of the others were not captured. The hosts' writes of that log now count as steps too, but only while the clock waits for no particular host,
because a leader without a majority keeps writing. That overload was not repeated afterwards.

**Test.** `recovery_whose_steps_together_exceed_the_timeout_continues` in the supervisor's simulation, and `steps_of_a_recovery_defer_the_timeout_up_to_a_limit`. The process test is unchanged.
