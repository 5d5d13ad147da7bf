# A backup from before a join started a second history beside the joined hosts

**Found by.** The supervisor's simulation, after which the journal called it impossible to close. An independent test by a model showed it with real processes.

**Symptom.** The first of three machines returned from a backup, with the coordinator's directory. `resume` continued alone, a record changed, and an executed transfer was gone. The two other hosts still ran.

**Cause.** Only the coordinator asked, and only the hosts that its log named.

**Fix.** A joined host that has had no coordinator for half a second sends the end of its committed log to every earlier host, in each tick. The hosts relay it as they do a standby's, so `resume` refuses.
A restored host was sealed within one tick of its start, which would have been a race. A `resume` whose hosts have all restarted therefore waits until one has run for 2 s.
That also covers a coordinator that still runs, which tells a host that has left to exit once a second.

A joined host that had restarted, as after a power cut, still sent nothing, because it has no supervisor until a coordinator calls. It now reports the log on its disk while it waits.
It stops once an earlier host has been in a generation, because the directory of an abandoned history must not block the recoveries of a run that the user has continued.

**Cost.** Up to 2 s for such a `resume`. [Nothing can reveal](../../decisions/restores-of-most-voters.md#what-nobody-can-detect) a joined host whose process does not run.

**Test.** `backup_from_before_a_join_is_refused_for_as_long_as_a_joined_host_runs`, which failed without the reports. The simulation no longer excuses an unasked host that ran and was reachable.
`backup_from_before_a_join_is_refused_while_the_joined_host_waits_after_a_restart` runs real hosts, and was seen to fail without the reports of a waiting host.
