# A marked slot was in no failure's `marked_slots`

**Found by.** An independent test of the results, by a model. It was seen once.

**Symptom.** A row was marked `node-stopped`, but no entry of `unplanned_failures` listed its slot.

**Cause.** A late report can extend the marks of a known failure to an earlier slot, and `SlotSet::push` ignored every slot below its last member.
A scripted run shows this cause. The finder's live run was not repeated.

**Fix.** The set inserts such a slot. A set of more than 200 ranges still ignores it, because it no longer lists all its members.

**Where else.** A row that lacks events after `resume` of an old copy had [no entry of a failure](marks-resume-marks-without-failure-entry.md) either. The rows and the run's own `marked_slots` are right in both cases.

**Tests.** `slot_set_accepts_slots_below_its_last_member` and `failure_lists_an_earlier_slot_that_a_late_report_marks`, which fail without the fix.

**Cost.** None.
