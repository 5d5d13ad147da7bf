# A host that was killed during a disk mode applied it again

**Found by.** A review of the failover code, by a model.

**Symptom.** A kill between the damage and the sync of `disk-fault.json` repeated the damage: `stale` lost more slots, and `corrupt` inverted its bytes back.

**Cause.** The damage and its record cannot be one atomic step, and both modes derived their damage from the store that they had already changed.

**Fix.** They first sync what they derive, the old tip or the new bytes, to `disk-damage.bin`, whose checksum covers the fault's time. A repeat completes the same damage.
`empty` and `drop-unsynced` give the same store when repeated, because the node cannot start before the record.

**Where else.** `stale` deleted both logs before it wrote its checkpoint, so a kill there lost the whole chain; one checkpoint now exists throughout. Several
pending modes shared one record, and now have one each. The damage was not synced before its record, so a power loss could undo it.

**Tests.** `repeated_corruption_changes_each_byte_once` and `repeated_rollback_loses_no_further_slot_and_a_later_one_does` repeat a mode from its intermediate states.
They do not compile without the fix. `disk_mode_is_applied_once_if_the_host_is_killed_before_it_records_that` used to watch a foreign file under `empty`, which no
store has. It now compares every byte of the store under `corrupt`.

**Cost.** A few syncs for each disk mode.
