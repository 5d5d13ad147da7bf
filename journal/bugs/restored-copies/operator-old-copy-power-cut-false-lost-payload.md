# After a power loss, `resume` from an old copy reported expired payloads as lost

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** With retention and hosts on XFS, all machines lost power in slot 72. A `resume` from a copy of slot 10 reported 22 lost payloads, which had expired, and exited with 1.

**Cause.** `audited-slot.json` was not synced, although validators delete shards because of it. It was empty after the power loss, which the checker took to mean that no shard had been released.

**Fix.** The file is synced before it replaces its predecessor.

**Where else.** An earlier version can have left it empty, and a disk can corrupt it. Its value is then the last slot that has left the custody of one of the host's stores. A payload that is still in custody is audited as before.

**Tests.** `audited_slot_is_synced_before_it_releases_a_shard` and `empty_audited_slot_file_counts_only_slots_out_of_custody_as_released`. They were not run without the fix. The script passes.

**Cost.** With retention, each host syncs one file and its directory at each checkpoint of the checker.
