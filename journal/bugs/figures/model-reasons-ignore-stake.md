# Reasons counted validators instead of stake

**Found by.** An independent test of the protocol model, by a model.

**Symptom.** A no-op was `payload-late` although 2.4% of the stake lacked the payload and 71% the proof. An empty slot was blamed on 7.5% that were recovering, although 40% got the block late.

**Cause.** Every comparison in `explanation.rs` but one used numbers of validators. So did the choice of the block that an empty slot describes.

**Fix.** They use stake. The histogram of arrivals names no validators, so with unequal stakes the recording now names those whose block came after the prevote deadline. The counter of early views sums stake. The other counts of the metrics are documented as numbers of validators, and stay.

**Cost.** `evidence.bin` has version 7. Rows with equal stakes are unchanged.

**Test.** `splitting_the_stake_of_a_validator_changes_no_reason` in `crates/virtual/tests/theory/invariance.rs`, and `empty_slot_names_what_kept_the_most_stake_from_prevoting` in `stakes.rs`. They were seen to fail without the fix.
