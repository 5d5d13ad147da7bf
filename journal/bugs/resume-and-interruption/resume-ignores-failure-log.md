# `resume` on one machine left the slots of stopped nodes unmarked

**Found by.** A reading of the code, by a model.

**Symptom.** On the wall clock we stopped two of seven validators for 5 s, killed the run, and put back an earlier `evidence.bin` to stand for a check that lags.
After `resume`, two slots of the stopped proposers were empty, unmarked and counted as fault-free.

**Cause.** `resume` checked the pending slots before the supervisor read `failures.log`, which then discarded their entries as already checked.

**Fix.** `drain_logs` gives each slot its entries of that log before it checks the slot.

**Where else.** The other caller of `drain_logs` runs at the end of an attempt, after the supervisor has read the log.

**Test.** `resume_marks_an_unchecked_slot_that_the_failure_log_names`. It was not run without the fix.

**Cost.** None.
