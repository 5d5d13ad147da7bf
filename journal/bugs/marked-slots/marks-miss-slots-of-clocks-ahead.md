# With clocks ahead, a failure marked the wrong slots

**Found by.** A model, from the lead that a kill marked 11 to 13 slots while all clocks were 9 s off.

**Symptom.** Seven validators ran with slots of 1 s, and one node was killed in slot 16 of true time.

| All clocks | Killed node | Slots that lacked prevotes | Marked before | Marked now |
|---|---|---|---|---|
| Exact | Validator | 17-18 | 16-19 | Not affected |
| 9 s behind | Validator | 8-9 | 7-19 | Not affected |
| 9 s ahead | Validator | 26-27 | 16-21, 26 | 16-28 |
| 9 s ahead | Builder | None | 16-17 | 16-27 |

The 13 marks with slow clocks are no bug: slot 7 was the first unsaved one, and the node was down in slot 16 of true time. With fast clocks
the failure changed slot 27, which stayed unmarked.

**Cause.** Marks ended at the slot of true time, and a node counted as recovered once its saved slot had passed that of its restart in true time.

**Fix.** Under a `clock-offset`, the checker notes how far the latest saved slot was ahead of true time, and adds that to the marks and to the tests of recovery.

**Where else.** The proposers and voters that a suspended failure needs are now those of the chain's slot too.

**Test.** `failure_marks_the_slots_that_clocks_ahead_of_true_time_have_reached`. It fails without the fix.

**Cost.** Such a failure marks as many more slots as the clocks are ahead.
