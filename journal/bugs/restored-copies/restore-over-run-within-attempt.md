# `resume` accepted a copy that was restored over the attempt in which it was made

**Found by.** An independent test of backup and restore, by a model, from the code.

**Symptom.** A run on four hosts with `custody_retention_slots = 8` was copied in slot 7 while its processes were stopped, and ran on to slot 40. After the copy was restored
over it, nothing was saved in 91 slots, because no builder had the execution state. The same copy in an empty directory finished.

**Cause.** Only the clock file of a later attempt or the directory of a moved node showed such a restore. The stores kept the shard and snapshot files of the abandoned slots.

**Fix.** An intact store may have no file of a slot after its own lock and the end of its host's clock.

**Where else.** One machine uses the same comparison. With a failover after the copy, the restore was already refused. Files of the next slot, or of 2 s on the wall clock, are tolerated.

**Tests.** `snapshot_file_that_a_restore_within_one_attempt_has_left_is_refused`, which fails without the fix, and `store_file_of_a_slot_that_no_clock_had_reached_is_refused`.
The case above now exits with 2.

**Cost.** None.
