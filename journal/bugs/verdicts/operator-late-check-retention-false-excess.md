# A late check counted repaired disks as unrepaired

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** Under retention, three disks were replaced in turn, each after `ready`. A check that ran 50 slots later reported an excess of the fault model, and sometimes incomplete availability.

**Cause.** The audit looked for the repaired shards on disks that had since deleted them as expired.

**Fix.** Under retention, a live validator records in each slot that its store is verified and lacks no shard up to its saved slot. For a payload that has expired on the disks,
that record counts in place of the shard. It counts only in its own frame, and not in a frame with a loss.

**Where else.** A first fix counted reported repairs instead. A validator repairs no shard that it kept, so a `corrupt` disk still gave the false excess. That rule also accepted a write
that preceded a loss in the same frame. We rejected counting every expired shard as repaired, because that would hide [payloads that were lost](verdicts-wall-lost-payload-expires-before-check.md).

**Test.** `reported_repair_counts_if_its_shard_has_expired_before_the_audit`, which does not compile without the fix. A record that ends before a shard, a later shard loss, and an unexpired shard that is absent still give the excess.
The script passed on each clock with `empty`, `stale` and `corrupt` disks. With the first fix it failed for `corrupt` on the wall clock, and passed for `stale`.

**Cost.** Under retention, one more entry a slot in each validator's event log. A log of an earlier program lacks them, so its unchecked slots can still give the false excess.
