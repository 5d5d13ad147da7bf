# A fault erased disks before the checker had audited them

Found by an independent test of earlier leads, by a model.

**Symptom.** With a coordinator that lagged, a saved slot became `unsaved`, a lost payload was not counted, or validity was
incomplete.

**Cause.** The nodes could run three slots ahead of the checker, also through a restart with an empty, stale or corrupt disk.

**Fix.** The checker holds the clock before the slot of such a restart until the earlier slots are checked, and at its end until
that slot is.

**Limit.** A replay must reach the bound of the replicated log, which can be a slot ahead of the clock. An unplanned failure in
the last two slots before the restart can therefore still take the nodes past it. The wall clock cannot wait at all.

**Failed attempt.** The hold alone did not suffice. A restart at the start of a slot is due as soon as the watermark reaches the
end of the previous one, which the checker also needs. The agent now applies the actions at that time only once the checker's
limit has reached it, and takes no checkpoint before them.

**Test.** `lagging_checker::loss_of_all_disks_has_the_results_of_the_virtual_run` failed three times of three without the agent's
part. `checking::tests::fault_that_damages_a_disk_waits_for_the_audits_before_it` covers the limits. The live fuzzer now suspends
and kills the coordinator, and compares the verdicts and their counts with the virtual run's.

**Cost.** The clock waits for the check of two slots at each such restart.
