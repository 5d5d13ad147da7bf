# With slow clocks, a scheduled equivocation violated agreement if its events came late

**Found by.** An independent test of verdicts, by a model.

**Symptom.** Every clock was five slots behind, and the host of an equivocating validator was silent until the fault had ended. Agreement was reported as violated.

**Cause.** The checker kept only the slots of true time in which the validator was both Byzantine and unobserved. The fault's first slots had passed in
true time before the host became silent, but not on the validator's clock.

**Fix.** The checker keeps the slots of a fault of a validator with a slow clock until that validator has saved a later one. They count if it becomes unobserved before then.

**Where else.** [A clock that is ahead](late-conflict-of-fast-clock.md) had the same effect.

**Test.** `late_conflict_of_a_slow_clock_is_judged_by_the_faults_of_its_slot` fails without the fix. Its conflicts before and after the fault remain violations.
The script passed 5 of 5 times.

**Cost.** None.
