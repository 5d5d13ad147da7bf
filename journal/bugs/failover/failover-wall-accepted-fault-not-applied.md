# On the wall clock, an accepted fault was recorded and never applied

**Found by.** An independent test of failovers, by a model.

**Symptom.** The coordinator was killed just after `slotsim fault` had succeeded. The slots were proven, with `withhold-proof` in their `fault`
column.

**Cause.** The coordinator answered once its own `plan.json` had the command, and the hosts got it only with a later poll.

**Fix.** The coordinator sends the plan to every host before it answers, and the answer names the hosts that did not confirm it. If the coordinator
ends between its write and its answer, `slotsim fault` sends the plan itself.

**Where else.** A host wrote its plan for the agent on the thread that polls the coordinator, so a coordinator that stopped answering delayed a
command by the timeouts of that poll. The write has its own thread now. If the coordinator and `slotsim fault` both end between the write and the
delivery, the command has no answer, and reaches the hosts with `resume`.

**Test.** `wall_clock_command_reaches_every_host_before_it_is_confirmed`, which fails without the fix. The delivery by `slotsim fault` itself and the
separate thread have no test of their own.

**Script.** The unchanged script passed in 5 of 5 runs.

**Cost.** On the wall clock, a command waits for the timeout of a request if a host is silent.
