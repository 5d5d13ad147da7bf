# On the wall clock, a cut of under a second marks no slot (open)

**Found by.** A review of the failover code, by a model.

**Symptom.** A link that is silent for 900 ms is not recorded as cut, although that is most of a standard slot. It was shown by a unit test, not on a
cluster.

**Cause.** Heartbeats come every 250 ms, and a link counts as cut after a second.

**Fix.** None was tried. A lower threshold would take the scheduling delays of a loaded host for cuts, and mark healthy slots.

**Test.** `cut_that_is_shorter_than_a_second_marks_its_slot` is expected to fail.
