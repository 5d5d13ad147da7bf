# A fork omitted a new fault that was listed before another of its kind

**Found by.** An independent test of [the fix for a fork's new faults](t4core-fork-drops-fault-with-duration.md), by a model. Version 0.6.0 omits it too.

**Symptom.** A fork added a short crash before one that was in progress, or instead of it. The new crash never happened, and nothing warned.

**Cause.** The new fault got the seed of the old one, and so [counted as its change](tstudy-fork-restarts-fault-in-progress.md) and started in slot 1.

**Fix.** A seed pairs only faults that are left over, and only if the fault then lasts beyond the fork. The warning of an ended fault compares the nodes instead of the seed.

**Tests.** `new_fault_without_slots_starts_at_the_fork` and `lists_a_new_fault_that_ends_before_the_fork` were seen to fail without the fix.

**Cost.** None.
