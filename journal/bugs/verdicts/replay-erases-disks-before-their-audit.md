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

**Third fix.** Work on one input that outlasted the fault's slot, or the slot of an ordinary limit of the checker, still raised the bound past the fault.
No run had shown a wrong result: four variants of the second test with a payload of 16 MB did not. A held bound now lies 4 ns before the end of its slot for each
slot that it holds, up to 1,024. A plain maximum of such bounds would be unsafe: a host that has not yet seen the end of a hold could commit one after another host has passed
the hold under a lower bound, and a replay would then end before logged events. A held bound is therefore a conditional entry of the log, which is void if the log has a bound
that its proposer did not allow for. The clock's table has the released time beside the bound, so a replay cannot pass it either.

**Test.** In `lagging_checker`, `resume_just_before_the_loss_of_all_disks_has_the_results_of_the_virtual_run` failed without the first fix, and
`resume_during_work_that_extends_past_the_loss_of_all_disks_has_the_results_of_the_virtual_run` without the second.
`replay_that_ends_at_a_crash_and_a_loss_of_disks_has_the_results_of_the_virtual_run` guards the new end of a replay, and also passes without it.
`work_that_outlasts_the_slot_after_a_hold_lets_no_replay_pass_it` of `slotsim-control` failed without the third fix. The tests of the conditional entry,
`requests_hold_no_released_slot_and_reach_every_selected_bound` and `conditional_bound_applies_only_after_a_bound_that_its_proposer_has_allowed`, came with it.
