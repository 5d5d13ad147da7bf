# After a clock offset had ended, a kill marked healthy slots

**Found by.** An independent test of marks, by a model.

**Symptom.** All clocks were 30 slots ahead in slots 4 to 7, so the chain waited at slot 37. A kill in slot 30 marked slots 30 to 67, although the validator signed again in slot 40.

**Cause.** [An earlier fix](marks-miss-slots-of-clocks-ahead.md) updated the chain's lead over true time only when a slot was saved. During the wait, the marks therefore advanced with true time.

**Fix.** In a slot with no save and no `clock-offset`, the lead shrinks by one slot.

**Where else.** The tests of recovery and the needed proposers use the same lead. A second `clock-offset` during the wait [has its own fix](marks-advance-under-second-offset.md).

**Test.** `marks_do_not_advance_while_the_chain_waits_for_true_time`, which failed without the fix. The script passed in its one run, and marked slots 30 to 40.

**Cost.** None.
