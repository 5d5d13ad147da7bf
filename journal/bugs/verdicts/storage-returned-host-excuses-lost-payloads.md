# A host that had returned still excused lost payloads

**Found by.** A reading of the code, and then an independent test of storage, both by a model.

**Symptom.** While a partition halted the chain, disk losses left one shard of 6 payloads. Availability was incomplete because "the disks of 1 validators could not be read", although the audit had read every disk.

**Cause.** The checker took the unobserved validators for the unread disks, [as it had for the state](../restored-copies/restore-returned-host-excuses-lost-state.md).

**Fix.** The evidence records which disks the audit of a lost payload did not reach, and only those excuse it.

An audit more than 3 slots late, as after the `resume` of an old copy, may have read a replacement of an unobserved validator's disk. Its read therefore counts only if the payload has gained no holder since the loss
and has not expired. Otherwise nothing shows what the earlier disk held, and availability stays incomplete.

**Where else.** The final audit of the holders had the same mistake, and has the same fix. The audit of a save concerns an earlier time, for which the event logs decide. The second read by `check` is unchanged.

**Tests.** `unobserved_validator_whose_disk_was_read_excuses_no_lost_payload` and `late_read_of_an_unobserved_disk_proves_no_loss_that_was_repaired` fail without the fix. The script passed 4 of 4 times.

**Cost.** A further kind of entry in version 5 of the evidence.
