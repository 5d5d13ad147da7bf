# The last builder won every block without value

**Found by.** An independent test of the core, by a model.

**Symptom.** With a `block_value` of 0 in a workload file, the last builder won every slot.

**Cause.** Every bid was 0, and a proposer breaks a tie by the index of the builder.

**Fix.** Builders bid for a block as if it were worth at least 1,000 gwei.

**Cost.** A bid for such a block exceeds its value by up to 1,000 gwei.

**Test.** `block_without_value_keeps_the_win_shares` in `crates/model/scenario/tests/scenario/economics.rs`. It was seen to fail without the fix.
