# The analysis of a stall with recurring clock steps took quadratic time

**Found by.** An independent test of the protocol, by a model. It was a regression from [keeping the steps of a stall](clock-steps-dropped-during-stall.md), and no release had it.

**Symptom.** All builders were down while the clocks of 10 validators stepped in every slot. A run of 10,000 slots took 3.1 s of CPU time, and one of 40,000 took 25.7 s.

**Cause.** Each row read every kept step of every clock, including those of all later slots of the stall.

**Fix.** The sum of a clock's skipped time ends once the clock has shown the slot's deadline, and look-ups by time are binary searches. The two runs take 2.7 s and 12.6 s in a development build.

**Test.** `skipped_time_reads_no_steps_of_later_slots` counts the steps that the sum reads, and fails without the early end.

**Cost.** None. The rows of such a run of 4,000 slots are unchanged.
