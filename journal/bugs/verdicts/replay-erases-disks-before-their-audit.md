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

**Second fix.** A node whose modelled work extends into the fault's slot needs the bound there before the earlier slot can end, so the
replay still passed the fault. During a hold such a node now gets a *held bound*, 1 ns before the end of that slot. Under it every agent
keeps its nodes before the slot, and a replay ends at the start of the slot.

**Cost.** The slot of such a fault and the next one each begin one commit of the replicated log later.

**Limit.** Work on one input that begins before the fault's slot and outlasts it still raises the bound past the fault. A held bound in a later
slot would be unsafe: a host that has not yet seen the end of the hold could commit it after another host has passed the hold under a
lower, ordinary bound. A replay would then end before events that the nodes have logged. That needs the end of a hold as an entry of the log.
`work_that_outlasts_the_slot_after_a_hold_lets_no_replay_pass_it` of `slotsim-control` shows that bound, and is expected to fail. No run has shown a wrong
result: four variants of the second test with a payload of 16 MB did not.

**Test.** In `lagging_checker`, `resume_just_before_the_loss_of_all_disks_has_the_results_of_the_virtual_run` failed without the first fix, and
`resume_during_work_that_extends_past_the_loss_of_all_disks_has_the_results_of_the_virtual_run` without the second.
`replay_that_ends_at_a_crash_and_a_loss_of_disks_has_the_results_of_the_virtual_run` guards the new end of a replay, and also passes without it.
