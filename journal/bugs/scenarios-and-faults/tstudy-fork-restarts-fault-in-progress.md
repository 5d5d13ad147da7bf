# A fork started a fault in progress again if it removed an earlier one of that kind

**Found by.** An independent test of [the fix for a fork's new faults](t4core-fork-drops-fault-with-duration.md), by a model. It was a regression of that fix.

**Symptom.** A fork dropped a crash that had ended, and shortened another from 36 s to 27 s. That node stayed down until slot 24 instead of 15.

**Cause.** A fork paired its faults with those of its source by their seeds, which depend on the order of the faults of one kind.

**Fix.** `set_min_window_slots` pairs equal settings first, then equal nodes, and equal seeds last. It uses each fault of the source once.

**Test.** `new_fault_without_slots_starts_at_the_fork` has this case. The test was seen to fail without the fix, in an earlier case, and the finder's script passes with it.

**Cost.** None.
