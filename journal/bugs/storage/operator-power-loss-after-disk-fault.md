# A power loss kept an injected disk fault and erased its record

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A power loss just after a `crash` with `disk = "stale"` gave a false rollback and a false lowered lock.

**Cause.** The agent appended `DiskLost` without a sync, and then damaged the store durably.

**Fix.** It syncs the entry first.

**Where else.** The node's own `DiskLost` and `DiskReplaced` are synced too.

**Tests.** As root, `power_loss_erases_no_checked_slot_from_the_evidence_and_no_record_of_a_disk_fault`. The script passes.

**Cost.** One sync for each disk fault.
