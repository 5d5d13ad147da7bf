# On the wall clock, an interruption during a cut lost the marks of that cut

**Found by.** An independent test of failovers, by a model.

**Symptom.** After Ctrl-C and `resume`, the empty slots of a cut-off proposer counted as results.

**Cause.** The check waits for a silent host, and the failures of the slots that it had not reached were only in memory.

**Fix.** The coordinator syncs each failure that it sees to `failures.log`, and its successor records those of unchecked slots. Each host stores its
cuts in `link-cuts.json`, and reports them after a restart. Both drop the times at which no node ran, which a resumed clock passes again.

**Where else.** A cut while no coordinator ran, followed by SIGKILL of every host, left 6 of 6 slots unmarked before the fix and none after it, in one
run each. The log also keeps stopped nodes.

**Test.** `later_coordinator_records_the_failures_of_unchecked_slots_that_have_run` and `restarted_host_reports_the_stored_cuts_up_to_its_time_bound`,
which fail if the stored entries are ignored.

**Script.** The unchanged script passed in 3 of 3 runs.

**Cost.** Two new optional files. While a failure lasts, the coordinator syncs about once a slot, and a host four times a second.
