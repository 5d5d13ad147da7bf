# After a killed coordinator, a fault erased payloads that the audit had to execute again

Found by an independent test of earlier leads, by a model.

**Symptom.** Validity was incomplete after `resume`, and held in the uninterrupted run.

**Cause.** The auditor saved its state only every 60 s. The replay then reached the fault before the auditor could execute the
later payloads again.

**Fix.** From five slots before a fault damages a disk, a live run saves that state after each audited payload.

**Later.** `resume --bundle` has no such state, and [reads the undo data](bundle-audit-follows-disk-fault.md) instead.

**Test.** `resumed_audits::payloads_that_a_fault_erases_after_a_kill_need_no_second_execution` of `slotsim-results`, which failed
without the fix.

**Cost.** A few more writes of `audit-state.bin` before each such fault.
