# A run whose `working-directory/` was created again wrote no more checkpoints

Found by an independent test of the start of a run, by a model. It was a regression of aab183d3.

**Symptom.** On one machine, the agent was killed and `working-directory/` was deleted before the next one started. The run continued without
checkpoints and without a warning. A compaction of the coordinator's log would have failed too.

**Cause.** The writer of the checkpoints and the log each pin the run directory once, through a descriptor of `working-directory/`. A failed
checkpoint was only abandoned.

**Fix.** Before a write, both call `PinnedDirectory::reopen_working_directory`. It takes the new working directory only if the `lock` file is still the
same, so a directory that was emptied for another run stays unreachable. The coordinator and each host warn once when their part of three checkpoints in a row has failed.

**Cost.** A pin has a second descriptor and one more `stat`. If `lock` was deleted too, the checkpoints still fail, with the warning.

**Tests.** `checkpoint_is_written_after_the_working_directory_was_created_again` and `compaction_follows_a_new_working_directory_only_of_the_same_run`
failed without the fix. `each_series_of_three_or_more_failures_has_one_warning` covers the new counter.
