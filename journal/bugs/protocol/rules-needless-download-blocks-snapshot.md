# A needless download kept a validator from the next snapshot

**Found by.** Fuzz seed 50028136, run by a model.

**Symptom.** 15 slots after the last fault, a validator was not `ready`, because it lacked its shard of a newly certified snapshot.

**Cause.** A `delay` had lengthened the timeouts of its download of an earlier snapshot. That snapshot was certified, and the validator repaired its shard, but the download continued. A validator has one download at a time, so it never started the next.

**Fix.** The download of an earlier snapshot ends once the validator holds that snapshot's shard.

**Where else.** The download of the latest snapshot does not start if the shard is held, and ends with its own result.

**Test.** The fuzz case `needless-download-blocks-snapshot`, which fails without the fix.

**Cost.** None.
