# A kill under a one-way `delay` changed an unmarked slot through the proof relays

**Found by.** An independent test of the core, by a model.

**Symptom.** With a one-way `delay` of 497 ms and `withhold-proof`, the first unmarked row after a kill had a `proof_delay_ms` of 70.5 instead of 565,
and a `timely_count` of 7 instead of 6. A search then found a changed outcome. With seed 444, 13 validators, 6 of them delayed, and proofs released at 843 ms,
a kill of validator 4 in slot 8 marked slots 6 to 13, and slot 14 was proven instead of empty.

**Cause.** A group's second proof relay is a signer of the head's certificate. In traces of the first case, that relay was the delayed validator 2 without
the kill, and validator 5 with it. The relays decide who has a late proof by the deadline, and the marks ended with the recovery. We did not trace the second case.

**Fix.** After a marked block, a slot is marked if it has a `delay` together with a fault of the proof's timing or an arrival near the deadline. The protocol is unchanged.

**Where else.** Virtual runs with and without a restart had equal outcomes after the recovery in 630 random cases of a one-way `delay` without a withheld proof,
and in 720 whose faults began after the recovery.

**Tests.** `proof_fault_is_marked_only_under_a_delay_after_a_marked_block` and `proof_near_the_deadline_is_marked_under_a_delay_after_a_marked_block`.
Seed 444 changed an unmarked outcome in 3 of 3 live runs before the fix, and in 0 of 3 after it.

**Cost.** The marks last as long as both conditions hold, even if the relays are unchanged. A long `delay` widens the interval that counts as near the deadline,
so it can be marked to its end without a second fault.
