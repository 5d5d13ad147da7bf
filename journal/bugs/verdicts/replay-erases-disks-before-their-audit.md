# A replay erased disks before the checker had audited them

Found by a test of the fix in `lead-lagging-checker-misses-lost-payload.md`, by a model.

**Symptom.** All nodes restart with empty disks at the start of slot 7. After a kill of the coordinator in the second half of slot
5 or in slot 6, `resume` leaves one or two saved slots `unsaved`, and counts 3 or 4 lost payloads instead of 5. Three earlier
kills gave the results of the virtual run. The fault is outside the fault model, and the status is 1 either way.

**Cause.** A replay must reach the bound of the replicated log, which is the end of the slot that is half a slot ahead of the
clock. It also applies the actions at the time after that bound. The checker reads no store until the replay has ended.

**Fix.** While the checker holds the clock at the end of a slot, the hosts request no later bound. A replay whose bound is the end of the
slot before such a fault ends there, before the actions at that time, and the checker's hold then applies as usual. An agent applies an
action only once the bound covers it, so no such replay can find one applied. A node whose crash is due at that time handles it when
the replay ends.

**Cost.** The slot of such a fault and the next one each begin one commit of the replicated log later.

**Limit.** A node whose modelled work extends into the fault's slot needs the bound there before the earlier slot can end. A failure between
that and the check of the earlier slot still makes the replay pass the fault.

**Test.** `lagging_checker::resume_just_before_the_loss_of_all_disks_has_the_results_of_the_virtual_run`, which failed without the fix.
`replay_that_ends_at_a_crash_and_a_loss_of_disks_has_the_results_of_the_virtual_run` guards the new end of a replay, and also passes without it.
