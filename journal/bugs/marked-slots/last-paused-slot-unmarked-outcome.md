# A validator that was killed during its pause changed the unmarked last slot of that pause

**Found by.** An independent test of the clients, by a model. 0.4.0 has the bug.

**Symptom.** The proposer of slot 21 was paused in slots 10 to 20, and killed in slot 11. The unmarked slot 20 was saved one slot late. Under `split-view` it was proven instead of a no-op.

**Cause.** After an interruption, the marks continued with the current slot. Its block decides the outcome of the unsaved slots before it.

**Fix.** The marks continue with the unsaved slots that have a certified block, or one that can still be certified. That applies to every interruption: a pause of any node, a partition, and the slots between those of a needed proposer or voter.
A first version marked every unsaved slot. That marked all empty slots of a stall, which no recovery can change.

**Test.** `marks_continue_after_a_pause_with_the_first_unsaved_slot` fails without the fix. Four other tests expect the additional marks.
`marks_after_a_pause_cover_the_unsaved_block_and_omit_the_empty_slots_after_it` shows both limits in a stall.

**Cost.** One more marked slot after each interruption, and in a stall of the votes one for each unsaved block.

**Arrivals in that pause.** The failure also changed [the arrivals and times to save](../figures/failure-in-pause-omits-arrivals-and-saves.md) of unmarked rows.
