# A kill discarded slow fsyncs, and the slots that they would have stalled were unmarked

**Found by.** An independent test of the marks of unplanned failures, by a model.

**Symptom.** With a `slow-disk` of 10 s on three of seven validators in slot 8, killing one of them in slot 9 made the unmarked slots 13 to 23 proven instead of empty.

**Cause.** A restart discards the pending fsyncs, so the validator signed long before it does in the undisturbed run, and that ended the marks.

**Fix.** The marks last until a slot is saved on time after the recorded end of the restarted node's fsyncs.

**Test.** `restart_marks_the_slots_of_the_slow_fsyncs_that_it_discards`.

**Cost.** That end is an upper bound, so the last marked slots can be unchanged.
