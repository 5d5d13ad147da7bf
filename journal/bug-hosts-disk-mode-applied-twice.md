# A host that is killed during a wipe applies it again (open)

**Found by.** A review of the failover code, by a model.

**Symptom.** A kill between the damage and the sync of `disk-fault.json` repeats the damage. The node has not started in between, so `empty` gives the
same store. By the code, `stale` loses more slots, and `corrupt` inverts the same bytes again.

**Cause.** The damage and its record are not one atomic step.

**Fix.** None. Writing the record first would skip the damage in the same window. A fix needs disk modes that can be repeated, and none was tried.

**Test.** `interruption::disk_mode_is_applied_once_if_the_host_is_killed_before_it_records_that` is expected to fail. It removes the record, which
gives the files of such a kill.
