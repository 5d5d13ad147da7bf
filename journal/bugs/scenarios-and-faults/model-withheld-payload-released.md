# A payload that was withheld forever was released after 64 blocks

**Found by.** An independent test of the protocol model, by a model.

**Symptom.** Under `simple` and `view-merge-unsigned`, a halt ended after 64 blocks with a late proof and a violation of validity, which the configured attack cannot cause.

**Cause.** The builder's wrapper kept the faults of at most 64 unsaved blocks, and dropped the oldest. In a stall that is the certified head, whose shards the honest builder then served. The same held for withheld and false proofs.

**Fix.** The wrapper keeps the faults of every unsaved block, and visits only the blocks that an output concerns.

**Cost.** A faulty builder holds one small entry for each block that it wins during a stall.

**Test.** `withheld_payload_stays_withheld_in_a_long_stall` in `crates/virtual/tests/theory/builder_faults.rs`. It was seen to fail without the fix.
