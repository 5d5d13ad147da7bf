# After `resume` of an old copy, a validator was down just before its pause

**Found by.** An independent test of the operator's tools, by a model. 0.4.0 has the bug.

**Symptom.** Validators were paused from within slot 17 and from the start of slot 20, and a copy from slot 6 was resumed with intact hosts. The unmarked rows 17 and 19 had a
`down_validator_count` of 1, and row 19 had `proposer_down` although its block was saved.

**Cause.** A node counts as down from the last entry of its event log, which precedes the pause. [The earlier fix](final-old-copy-paused-proposer-reported-down.md) excused only the slots that a pause covers.

**Fix.** Without a reported failure, the node is not down in the slot in which its log ends, nor in a slot in which it is paused for any time.

**Test.** `validator_is_not_down_in_the_slot_in_which_its_event_log_ends_before_a_pause` fails without the fix.

**Cost.** None.
