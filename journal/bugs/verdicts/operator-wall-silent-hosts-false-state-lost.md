# Unreachable hosts violated recovery with "state lost"

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** Under `--clock wall` with retention, the coordinator could not reach two of three hosts at the end. The run exited with 1, although every disk was intact.

**Cause.** The audit of the final state took an unread disk for an empty one.

**Fix.** Recovery is incomplete if a shortage of shards explains the failure, and the unread disks could end that shortage.

**Where else.** Lost payloads had this rule already. `check` requires every store.

**Test.** `state_is_lost_only_if_the_unread_disks_cannot_have_the_missing_shards` fails without the fix. Too few unread disks still give the violation.
The script passed 3 of 3 times.

**Cost.** A further kind of entry in version 5 of the evidence.
