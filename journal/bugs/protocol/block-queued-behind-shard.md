# A block waited behind its proposer's shards and missed the prevote deadline

**Found by.** Fuzz seed 170114696.

**Symptom.** After a withheld payload, slot 11 was empty with `block-late`. The block reached the last validator at 1,359 ms, against a deadline of 1,000 ms.

**Cause.** The proposer sent the four `late` validators their shards (A5) before the block. Under `whole` gossip, the block waited behind them.

**Fix.** All of the proposer's shards follow the block, as those for the other validators already did.

**Cost.** Those shards leave later by the upload time of the block. Seeds 170,000,000 to 170,009,999 pass, and 8 of the first 400 seeds have another digest.

**Test.** The regression case `block-queued-behind-shard`, which fails without the fix.
