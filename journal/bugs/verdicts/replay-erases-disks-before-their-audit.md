# Open: a replay erases disks before the checker has audited them

Found by a test of the fix in `lead-lagging-checker-misses-lost-payload.md`, by a model.

**Symptom.** All nodes restart with empty disks at the start of slot 7. After a kill of the coordinator in the second half of slot
5 or in slot 6, `resume` leaves one or two saved slots `unsaved`, and counts 3 or 4 lost payloads instead of 5. Three earlier
kills gave the results of the virtual run. The fault is outside the fault model, and the status is 1 either way.

**Cause.** A replay must reach the bound of the replicated log, which is the end of the slot that is half a slot ahead of the
clock. It also applies the actions at the time after that bound. The checker reads no store until the replay has ended.

**Tried.** The checker's hold on the clock does not apply to a replay. An earlier hold cannot help, because the slot before the
fault must run, and that needs the bound at its end. A fix needs a replay that ends before the actions at its end time, and a
bound that waits for the checker before such a fault. That was not attempted.

**Test.** `lagging_checker::resume_just_before_the_loss_of_all_disks_has_the_results_of_the_virtual_run` is expected to fail.
