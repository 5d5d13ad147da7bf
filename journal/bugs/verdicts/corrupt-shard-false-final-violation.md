# Corrupt shards inside the fault model violated availability at the end

**Found by.** An independent test of verdicts, by a model, which read it from the code. It was not shown on a cluster.

**Symptom.** Three of a payload's seven holders report their shard corrupt, and the run ends before the repair. The checker required seven holders "with 0 faulty".

**Cause.** Such a validator counted as faulty for the fault model, but not for the required number of holders.

**Fix.** It counts for both until it is repaired. It still excuses no dropped proof and no rollback.

**Where else.** The audits at a save, at the end and of `check` share that code.

**Test.** `unrepaired_corrupt_shard_counts_toward_the_third_at_the_end_and_excuses_no_other` also has the real violation. It fails without the fix.

**Cost.** None.
