# `fault --end` missed a fault that was accepted while the clock waited

**Found by.** An independent test of the clients, by a model.

**Symptom.** `fault crash` was accepted during a stall, and `fault crash --end` then exited with 2, "no `crash` fault is in progress".

**Cause.** The first command got a time after the bound. The coordinator validated the second one at the clock's time, which was earlier.

**Fix.** `--end` is validated no earlier than the commands of its kind entered the log. Test: `fault_that_was_accepted_while_the_clock_waits_can_be_ended`.
