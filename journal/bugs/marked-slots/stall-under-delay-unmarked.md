# A marked slot before a stall under `delay` changed the unmarked slot that ended the stall

**Found by.** An independent test of recent fixes, by a model.

**Symptom.** With `withhold-proof` in slot 8, a `delay` of 3 s in slots 9 to 11 and `omit-proof` in slots 12 to 16, killing the proposer of slot 8
marked slots 6 to 9, and slot 13 was empty instead of proven. A `clock-offset` of 3 s on half of the validators did the same. Release 0.4.0 has the bug.

**Cause.** The [earlier fix](stall-end-depends-on-marked-slot.md) recognized only the stalls that crashes, pauses and partitions cause.
No block is certified in this stall, so it is no stall of the votes either.

**Fix.** Whether a `delay`, `clock-offset` or `slow-disk` stalls the chain depends on its amount, so the checker observes the stall: a slot has such a fault,
nothing is saved during it, and no block after the tip is certified. If the tip is marked, the marks then last until a slot is saved on time.
Once the failure has ended, they include the empty slots, because the fault does not prove that these are empty in the undisturbed run.

**Tests.** `stall_under_a_timing_fault_is_marked_after_a_marked_block` fails without the fix.
`timing_fault_extends_no_marks_without_a_stall_or_a_marked_tip` bounds the marks.

**Cost.** Such a failure marks the rest of the stall and its recovery, even if the timing fault is not what causes the stall.
