# A fork omitted a new fault with a `duration` and no `slots`

**Found by.** An independent test of the core, by a model.

**Symptom.** A fork at slot 10 that added a crash of 3 s crashed no node, and gave no warning.

**Cause.** A fault without `slots` has one window from slot 1. Its `offset` and `duration` counted from there, so it had ended before the fork.

**Fix.** Such a window starts in the fork's slot, as that of `slotsim fault` starts at the command. A fault that the fork leaves as it is, or changes while it is in progress, keeps its start.
A fault with `slots` keeps its documented times, and `fork` warns if a new one ends before the fork's slot.

**Rejected.** Refusing such a fault, because a fork may apply a whole list of faults at any slot. Moving the start of a window with `slots`, because a changed recurring fault would get an extra occurrence.

**Tests.** `new_fault_without_slots_starts_at_the_fork` and `lists_a_new_fault_that_ends_before_the_fork` in `crates/model/scenario/tests/scenario/fork.rs`. Both were seen to fail without the fix.

**Cost.** A stored fork that added a fault with `offset` or `duration` and no `slots` replays with other rows. Runs that are not forks do not change.
