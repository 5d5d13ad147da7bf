# A kill just before a `slow-disk` avoided its stall, and those slots were unmarked

**Found by.** An independent test of the marks of unplanned failures, by a model.

**Symptom.** With a `slow-disk` of 10 s on three of seven validators in slot 8, killing one of them in slot 7 made the unmarked slots 11 to 23 proven instead of empty.

**Cause.** A recovering validator signs nothing, so no slow fsync blocks it, and it completes a quorum early. The marks allowed only for fsyncs that were pending in the slot of the restart.

**Fix.** They allow for the slow fsyncs of a node in every slot until it has recovered.

**Test.** `recovery_marks_the_slots_of_the_slow_fsyncs_that_it_avoids`.

**Cost.** The recorded end of the fsyncs is an upper bound, so the last marked slots can be unchanged.
