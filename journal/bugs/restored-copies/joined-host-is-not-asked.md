# After a restore of every voter's log, a host that had joined was not asked

**Found by.** Elastic seed 269164 of the supervisor's simulation.

**What the trace shows.** Two hosts join, and a generation starts with both. The logs of all its five voters are then restored to before that generation. The new coordinator learns of the first new host.
It adopts a log that has the join of the second too, but starts a generation without asking that one. The lost generation is replaced.

**Effect.** The second host's log was restored too, so its answer would have changed nothing here. If it had been intact, it alone would have shown that the other logs are old copies.

**Cause.** The coordinator learns hosts from the generations in the logs' summaries, and a join after the last generation is in none. `Attempt::validate_stores` gave up only if the adopted log had *other* hosts, and not if it had more.

**Fix.** The first attempt of a coordinator learns those hosts and begins again. That costs 2 s, and one more second if such a host does not answer.

**Tests.** `resume_asks_every_host_that_has_joined_in_the_adopted_log` keeps the seed, and `resume_asks_hosts_that_have_joined_after_the_last_generation_of_the_log` is a scripted history. Both fail without the fix.
