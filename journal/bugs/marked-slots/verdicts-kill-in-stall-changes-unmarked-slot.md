# A kill during a stall changed the unmarked slot after that stall

**Found by.** an independent test of verdicts, by a model.

**Symptom.** A `delay` stalled finality in slots 7 to 24, and a validator was killed in slot 12. Slots 6 to 15 were marked. Slot 25 was
unmarked and `proven`, but `empty` in the undisturbed run. Version 0.4.0 has the bug too.

**Cause.** `has_recovered` ended a validator's marks once it could sign, although nothing had been saved since its restart. The restart
probably discards volatile state about unsaved blocks; that was not confirmed.

**Fix.** A validator has recovered only once it has also saved the slot before its restart. Marks are interrupted while a fault hinders it,
as before, and continue when the fault ends. The rule for builders is unchanged, and was not tested with this trigger.

**Tests.** `validator_that_restarts_during_a_stall_marks_the_end_of_that_stall`, which was not run without the fix. The unchanged script
passes, with slots 6 to 15 and 25 marked.

**Cost.** A restart during a stall marks more slots, and the whole stall if no fault interrupts the marks.
