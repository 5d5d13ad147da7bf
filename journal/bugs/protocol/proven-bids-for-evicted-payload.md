# The chain halted under `frozen-only` after every node had evicted the head's payload

**Found by.** Fuzz seed 80030080. Seeds 80106318, 80134951 and 80187092 lost slots to `shard-missing` under the weaker rules, and now pass too; we did not trace them.

**Symptom.** No slot was saved, although the last 12 had no fault. From slot 27 on, each block proved block 1, and most validators refused it with `ShardMissing`.

**Cause.** A partition kept the certificate of block 1 from the nodes that had its payload. A node keeps an old payload only if it is its head's, so they evicted it, and too few validators had a shard for a rebuild.
After the partition, both builders still knew the post-state and bid `proven` beside `noop`. Each proposer took the second builder's `proven` bid for a source of shards, however often such a block had failed.
We saw the lost certificates and the bids in a trace, and inferred the eviction from the code.

**Fix.** From the third slot after the parent, when the payload may have been evicted, bids and arrival times are no source of shards if a `proven` block has failed and N - Q + 1 observers are `late`.
The proposer then needs the payload itself, which it requests from each `proven` bidder. Faulty validators alone cannot reach that count.

**What we tried first.** Without the condition on the slot, no-ops rose from 4,508 to 4,549 in 600 runs of 40 slots under the three weaker rules, with attacks, pauses, loss and partitions. With it they rise to 4,510.
Empty slots (4,298), dropped timely proofs (517) and exit statuses are unchanged.

**Where else.** `view-merge-unsigned` and `committee` share the fallback and the fix. `view-merge` passed the seed, but [had the same halt](view-merge-evicted-payload-halt.md).

**Test.** The fuzz regression `proven-bids-for-evicted-payload`, which fails without the fix. Of 165 variants with other seeds, fault lengths and rules, 37 failed before the fix and none after it.

**Cost.** The two further no-ops above. Fault-free runs do not reach the new condition. The fix also caused [a regression](rules-held-payload-noop-after-two-empty-slots.md), for which we narrowed it.
