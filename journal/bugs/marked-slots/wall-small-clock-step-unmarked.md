# A step of the wall clock below a second marked no slot

**Found by.** A model, which reproduced a limit that [an earlier fix](wall-clock-step-back-unmarked.md) had left.

**Symptom.** A preloaded library stepped the coordinator's clock forward by 500 ms, on four hosts with 600 ms slots. A slot was empty and unmarked.

**Cause.** The agent saw a step only as a gap in its event loop, and a scheduling delay causes gaps too.

**Fix.** The agent also follows the offset of the run's time against `CLOCK_MONOTONIC`. It reads that clock before and after, so a wait for a core cannot look like a step.
A change of over 2% of a slot marks its slots. That is the delay which a host may add to a slot in any case, and well above the corrections of drift.

**Test.** `step_in_either_direction_is_found_and_a_scheduling_delay_is_not`, which does not compile without the fix.

**Cost.** A correction of a host's clock of that size marks slots too.
