# A standby took over a run that was complete

**Found by.** [An independent check](../../decisions/check-of-guided-schedule.md), by a model.

**Symptom.** The hosts of a finished run were started again while its standby still waited. The standby took over, and wrote a disturbed result into its own directory.

**Cause.** Only the hosts' memory knew that the run was complete. They then deleted their checkpoints, so the takeover restarted the nodes from their disks.

**Fix.** A host writes `complete.json` before it deletes its checkpoints, and a later process reports that in its status. A standby then exits with 0.
An entry in the replicated log was the other option. It would need a commit after the results are written, when a majority may be gone.

`resume --bundle` without `--standby` ignores the file, because it is the only way to get results again after the run directory is lost.

**Test.** `standby_does_not_take_over_the_restarted_hosts_of_a_complete_run`.
