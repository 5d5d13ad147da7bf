# A `clock-drift` that ended exactly at a fork started again from its old offset

**Found by.** An independent test of [the pairing of a fork's faults](tpush-fork-omits-fault-that-ended-at-fork.md), by a model. It was a regression of that fix.

**Symptom.** A drift of 30 ms a slot ended at the start of the fork's slot, and the fork changed its amount to 1 ms. The new drift began with the old one's whole offset.

**Cause.** The start and the offset had two conditions for a fault in progress.

**Fix.** They share one.

**Test.** `clock_drift_that_ended_at_the_fork_starts_again_without_its_offset` was seen to fail without the fix.

**Cost.** None.
