# A run of 0.2.0 with retention could not be resumed

**Found by.** A model that was shortening the tests. The test of this migration resumed with the same build, so the run replayed from genesis and never used the migrated stores.

**Symptom.** With another build, `resume` stopped with "0 shards of the payload of slot 1 would remain".

**Cause.** Version 0.2.0 deleted expired shards without a snapshot. Custody now lasts until a snapshot is certified, so the stores claimed those shards again. The scrub took their absence
for real damage, which is rebuilt outside the model and stops the run if that is impossible.

**Fix.** Before a host restarts its nodes from their disks, each validator's store without a snapshot records its absent expired shards as missing.

**Test.** `run_whose_shards_were_deleted_without_a_snapshot_resumes_from_the_audited_state` now switches the build. It deletes whole files of a current store, as 0.2.0 did with its own. No directory that 0.2.0 wrote with retention was tried.
