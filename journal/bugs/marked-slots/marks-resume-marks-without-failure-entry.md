# Slots that `resume` of an old copy marked were in no failure's `marked_slots`

**Found by.** A reading of this journal, and then live runs, by a model.

**Symptom.** After a failover and the `resume` of a copy from slot 3, slots 10 to 14 were marked as `resume`. `unplanned_failures` had only the `host-lost` of slots 21 to 24, and the
verdict blamed that failure for all nine slots.

**Cause.** A row with missing events is final long before the check reaches the failure that erased them, so it was marked without an entry.

**Fix.** Such marks have an entry of the kind `resume`, in the slot from which the events are missing, with the nodes that lack them.

**Test.** `slots_that_are_marked_for_missing_events_belong_to_a_listed_failure` fails without the fix.

**Cost.** A `resume` that also restarts the nodes has two entries: one at the copy, and one at the restart.
