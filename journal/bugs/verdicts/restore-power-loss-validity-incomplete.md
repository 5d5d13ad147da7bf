# A power loss left validity incomplete on the wall clock

Found by an independent test of backup and restore, by a model.

**Symptom.** After real power losses on a loop device, runs that 0.3.0 or 0.4.0 had started ended with "the events that could show a timely
view of the proof were lost".

**Cause.** The first guess, that only old versions are affected, was wrong: in two runs the slot was one that 0.5.0 had run. On the wall clock
no validator synced its event log, because the sync would make it late.

**Fix.** There the same up to 8 validators now sync on another thread.

**Where else.** No fix is possible for events that an earlier version did not sync, as in a run of 0.3.0 that lost all since slot 1. The
manual prescribes `incomplete` for them. `validity_is_decided_after_a_power_loss_in_a_version_that_synced_no_view` is expected to fail.

Validity needs the time at which a proof arrived, and only the event `ViewFrozen` holds it. A store's `TimelyView` is the proof alone, and blocks and certificates hold no time.
A correct run, and one whose validators took a late proof for timely, therefore leave equal stores once those events are erased. A checker that passed the first would pass the
second, so `incomplete` is the only true verdict.

**Test.** `frozen_views_survive_a_power_loss_on_the_wall_clock`, which fails without the fix. Ten runs on the wall clock with 24 power losses
kept all five promises.

**Cost.** On the wall clock, up to 8 validators each start one thread and one sync a slot.

**Later.** What stayed open here is [a confirmed limit or finding](../../decisions/limits-and-findings.md), and a passing test asserts it.
