# A lost payload passed if it expired before the checker reached the loss

**Found by.** An independent test of verdicts, by a model.

**Symptom.** Under `--clock wall` and a retention limit, 7 of 10 shards of a payload were corrupted, and the coordinator was stopped until it had expired.
A client got `payload_unavailable`, and availability held.

**Cause.** The audit discarded every shortage of a payload that had expired on the disks, because a deletion looks like a loss.

**Fix.** The auditor keeps, for each retained slot, the validators that reported their shard lost, and have since been running and observed without repairing it.
If those leave fewer than W possible holders, the payload is lost. If the unrepaired validators only may have left fewer, availability is incomplete.

**Where else.** Lost disks take the same path, and have [a fix of their own](../marked-slots/marks-late-audit-misses-erased-disks.md). Damage that no validator reports before the expiry stays unknown.

**Test.** `payload_that_expires_before_its_audit_is_judged_by_the_reports` has a case of each verdict, and fails without the fix. The script passed 5 of 5 times.

**Cost.** A run with that many losses and a lagging checker can be incomplete although no payload was lost. The layout of `evidence.bin` is unchanged:
an undecided payload is recorded as a lost one with W or more possible holders.
