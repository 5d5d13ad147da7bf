# A power cut during a replay erased durable events

**Found by** an independent test of storage, by a model.

**Symptom.** A run was killed just after a `crash` fault with `disk = "empty"`, and the power failed during the replay of `resume`. With a
damaged checkpoint, the next `resume` reported a rollback and a lowered lock of that validator, and exited with 1.

**Cause.** A new host journal was synced without its start time, which followed unsynced. A replay appends no record, so nothing synced
it. After the power cut, the recovery searched each event log from its start for records that the store lacks, and cut it at the first
one. That removed the synced `DiskLost` too. A failed read of a store had the same effect, because it gave a tip of 0.

**Fix.** The journal's first header has the start time. The cut never precedes a `DiskLost`, because the stored time can still lag, and
journals of 0.6.0 lack it. A failed read of a store is repeated, and then ends the start of the host before any log is cut. None of this
has a cost.

**Tests.** `records_of_a_disk_that_was_lost_afterwards_are_not_cut` and `unreadable_log_is_an_error_and_no_empty_store` failed without
the fix. `new_file_has_its_start_time` needs the new parameter, so it was not run without it.
