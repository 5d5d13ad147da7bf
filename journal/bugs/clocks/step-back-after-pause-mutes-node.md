# A corrected step back of a host's clock disabled a node that was paused earlier

**Found by.** An independent test of recent fixes, by a model.

**Symptom.** Under `--clock wall`, a validator was paused for 600 ms, and its host's clock later stepped by -15 s. After the correction the validator
answered `payload_unavailable`, and five unmarked slots were empty. Version 0.4.0 has the bug.

**Cause.** The end of the pause was stored as a Unix time, which the step put in the future. Every message departed at that time.

**Fix.** The `SIGCONT` handler also records the monotonic time. `get_resume_time` returns at most the current Unix time minus the monotonic time
that has elapsed since. Without a step back, its result is unchanged.

**Cost.** Two more clock reads in each iteration of the wall clock's event loop.

**Test.** `resume_time_follows_a_step_back_of_the_system_clock`.
