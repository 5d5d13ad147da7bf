# Validators that held a proven payload counted as deceived

**Found by.** The fuzzer, in 5 of about 31,000 seeds.

**Symptom.** A proven block with an empty payload had a `false_acceptance_count` of 6 under `equivocate` and `withhold-shards`.

**Cause.** The proposer signed the blocks of two builders, whose empty payloads are equal. Once one block is certified, the other builder stops withholding and supplies that payload. The column looked only at what the block's own builder had released.

**Fix.** The column is empty if the slot has a block of another builder with the same payload.

**Cost.** None.

**Test.** `payload_that_another_builder_supplies_is_not_falsely_accepted` in `crates/virtual/tests/theory/builder_faults.rs`. It was seen to fail without the fix. All five seeds pass.
