# Under `skip-absent`, a killed validator changed the first unmarked slot

**Found by.** An independent test of the operator's tools, by a model. 0.4.0 has the bug.

**Symptom.** A fault crashed the proposer of slot 12 in that slot, and that validator was killed in slot 8. Slots 8 to 11 were marked. Slot 12 was proven by another proposer, and empty in an undisturbed run.

**Cause.** The marks ended with the slot in which the validator signed again. Its missing prevote in the slot before selects the proposer of the slot after (S2).

**Fix.** Under `skip-absent`, the failure of a validator marks one more slot. While faults interrupt its marks, that slot is marked if the validator is a candidate for it.

**Where else.** The failures of the wall clock have the same fix.

**Test.** `failure_of_a_validator_marks_the_slot_whose_proposer_its_last_missing_prevote_selects` fails without the fix.

**Cost.** Under `skip-absent` a restart marks four to seven slots instead of three to six.
