# A scheduled equivocation violated agreement if its events came late

**Found by.** An independent test of verdicts, by a model.

**Symptom.** Under `--clock wall`, the host of an equivocating validator was silent for longer than `--host-timeout`, and returned after the fault. The run exited with 1.

**Cause.** Its events of checked slots went into the current frame, in which the validator was honest again.

**Fix.** While a validator is unobserved, the checker keeps the slots in which it is Byzantine, and judges a late conflict by those.

**Where else.** Late records need nothing, because no fault changes what a validator saves.

**Test.** `conflict_that_a_silent_host_reports_late_is_judged_by_the_faults_of_its_slot` also has a late conflict before the fault and one after it,
which both remain violations. It fails without the fix. The script passed 5 of 5 times.

**Cost.** None.
