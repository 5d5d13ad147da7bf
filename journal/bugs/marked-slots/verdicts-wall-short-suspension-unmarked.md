# Ctrl-Z for under a second marked no slot

**Found by.** An independent test of verdicts, by a model.

**Symptom.** Under `--clock wall`, a run was suspended for 800 ms across the start of a slot. In 17 of 18 cases that slot was empty and counted as fault-free.

**Cause.** The agent stops with its nodes. It ignored gaps of up to a second in its event loop, because a scheduling delay causes those too.

**Fix.** On SIGCONT, the agent records the longest gap that ended in the last 500 ms as a stop of its nodes.

**Where else.** `slotsim host` has the same agent, and SIGSTOP ends with the same signal. [A gap of up to 40 ms](suspension-under-40-ms-unmarked.md) has its own fix.

**Test.** `gap_of_under_a_second_is_a_suspension_only_with_sigcont`, which does not compile without the fix. The script passed 3 of 3 times, with 18 suspensions.

**Cost.** A short stop of the agent alone marks slots too, as a long one did.
