# A restart during a stall of the votes changed unmarked slots

**Found by.** An independent test of stalls, by a model.

**Symptom.** In 5 of 7 live trials that killed nodes under slow disks or a periodic `loss`, unmarked slots differed from the undisturbed run. We repeated
one, and 12 of its 16 unmarked slots differed.

**Cause.** The checker assumed that a run returns to the undisturbed one once its nodes sign again, and interrupted the marks while a fault slowed them.
In a stall it does not return. One lost block shifts which later blocks are orphaned, and when V8 and A10 apply.
[Restarted builders](../protocol/builders-restart-in-vote-stall.md) also left slots without a bid, which counted as the fault's doing.

**Fix.** A failure that overlaps a stall of the votes marks every slot until one is saved on time. While the fault lasts, the undisturbed run can still be stalled, so
the marks go on for 17 slots. We first compared pairs of virtual runs with and without a crash, and counted those with a difference after the marks:

| Marks end | Slow disks, of 63 | Periodic loss, of 90 | Paused proposers, of 71 |
|---|---|---|---|
| Three slots after the restart | 21 | 25 | 1 |
| With the first slot saved on time | 1 | 2 | 0 |
| With 16 such slots in a row | 0 | 1 | 0 |

[The rule for loss](restart-changes-slots-under-loss.md) covers the last one.

The finder's 7 trials now have no unmarked difference. Of 6 further ones, one differed from the virtual run in slot 12, long before its first failure. Three undisturbed
live runs of the earlier program differ there too, so that is [the difference between the engines on saturated disks](../engine-differences/core-late-votes-differ-between-engines.md).

**Where else.** A fault that stalls no votes extends no marks. A stall without certified blocks [marks its end](verdicts-kill-in-stall-changes-unmarked-slot.md).

**Tests.** `restart_marks_the_rest_of_its_stall_of_the_votes`, and `delay_that_stalls_no_votes_extends_no_marks` against too many marks. The first fails without the fix.

**Cost.** A failure during a long stall marks the rest of it.
