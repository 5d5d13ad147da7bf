# With fast clocks, a scheduled equivocation violated agreement if its events came late

**Found by.** A model, which read the code after [the fix for slow clocks](verdicts-wall-late-conflict-slow-clocks.md). A scripted run shows it; it was not run on a cluster.

**Symptom.** Every clock was ten slots ahead, and the host of a validator that equivocated in slot 14 was silent in slots 1 to 8 of true time. Agreement was reported as violated.

**Cause.** For a silent validator, the checker kept the slots of its fault in true time. The conflict named the slot on the validator's clock.

**Fix.** It also keeps the slots that the clock showed meanwhile, which [the evidence now lists](../marked-slots/marks-advance-under-second-offset.md).

**Where else.** A conflict that is reported in time is judged by its frame, and needs no slot.

**Test.** `late_conflict_of_a_fast_clock_is_judged_by_the_faults_of_its_slot` fails without the fix. Its conflicts before and after the fault remain violations.

**Cost.** None beyond that entry.
