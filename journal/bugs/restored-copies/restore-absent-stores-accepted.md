# `resume` on one machine accepted a run without its stores

Found by an independent test of backup and restore, by a model.

**Symptom.** After a copy that left out `nodes/*/data`, the nodes served as `empty` the slots that clients had seen as `proven`.

**Cause.** The comparison of locks exempted every store that was not intact, however many there were.

**Fix.** Only a loss that the event log records, or that `--lost-hosts` declares, is exempt. A fault syncs that record before it damages a
store.

**Where else.** Several hosts use the same comparison, so it now also covers their empty directories and corrupt logs. Fewer absent stores
than a quorum still count as lost disks.

**Test.** `refusal_names_its_cause_and_changes_no_file` and `only_a_disk_loss_after_the_last_save_explains_an_old_store`, which required the
opposite. So did `erasing_five_data_directories_before_resume_loses_payloads`. Its replacement,
`five_erased_data_directories_are_refused_unless_their_loss_is_recorded_and_then_lose_payloads`, keeps its assertions, and
`fork_after_a_fault_has_erased_every_store_is_reported` shows that the checker still reports the fork. They were not run without the fix.
The script passes.

**Cost.** A stopped run that has really lost a quorum of its stores cannot be resumed.
