# On the wall clock, a host that returned after the final slot was stopped before it recovered

Found by an independent test of the operator's tools, by a model.

**Symptom.** The run was complete, and its recovery was incomplete.

**Cause.** The check waited for the host, caught up at once, and ended the run at a slot in which the host's nodes were still down.

**Fix.** After such a wait the run lasts until the check is 3 s beyond its end, by when it has seen the restarts. The limit of 30 further slots stays.

**Test.** `only_a_wait_for_a_host_defers_the_end_beyond_the_clock`, which does not compile without the fix. The script passes.

**Cost.** Such a run is a few slots longer.
