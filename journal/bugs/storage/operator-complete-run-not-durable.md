# A complete run was not durable

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A power loss within 30 s of exit status 0 left an empty trace and stores without blocks. `check` then exited with 3 for good.

**Cause.** Nothing synced the trace, or the archives after the last log rotation. A complete run has no next start that would replay the logs.

**Fix.** Each host agent syncs the files of all its nodes before it reports that it has stopped. The nodes do not do it themselves, because one that is down or
paused at the end would be left out. The trace is synced before the manifest. `Durability::Synced` now includes the directory, and a new run directory is
synced in its parent.

**Where else.** Event logs are synced with the stores. A resumed virtual run and the runs of a sweep finish through the same function.

**Tests.** As root, `complete_run_passes_check_after_a_power_loss`. The syncs during a run had no test either. They now have
`power_loss_erases_no_checked_slot_from_the_evidence_and_no_record_of_a_disk_fault` and
`every_second_of_16_validators_syncs_its_event_log_with_a_frozen_view`. The script passes.

**Cost.** The end of a live run waits for its dirty pages.
