# A replaced snapshot was reported as a lost payload

**Found by.** The script of an earlier bug with the same symptom. No release has this one.

**Symptom.** After a real bit flip in the snapshot shard of a stopped validator, `missing_shard_count` stayed 1 and the validator never became `ready`.

**Cause.** On [the machine model](../../decisions/machine-model.md) the store gets a write only when its flush completes. It thus reported the damage of a snapshot
that the node had just replaced and forgotten, and the node tried to repair it as a payload.

**Fix.** The store learns of a certificate when the node writes it, and reports no damage of earlier snapshots.

**Test.** `lost_snapshot_is_not_reported_once_a_later_certificate_is_staged`.
