# The rounding of stakes moved a validator across a third

**Found by.** An independent test of the core, by a model.

**Symptom.** A validator with 33.0% of the stake ran with 33.8% of the units, so its crash stalled finality. The same stakes divided by 32 did not.

**Cause.** The rounding rescaled the remaining stakes after each validator. The errors of 999 equal stakes had one sign, added up, and ended in the largest stake.

**Fix.** The next validator makes up for each rounding error, so every group of equal stakes is within one unit of its share. Whole stakes are first divided by their common factor, which makes multiples of 32 exact. The minimum of one unit stays, because each validator must hold a shard, and the manual now says what it does to small stakes.

**Cost.** Scenario files have version 6. A stored run holds one shard for each unit, so a file of an earlier version keeps the old rounding. New runs with rounded stakes have other rows.

**Test.** `crates/model/scenario/tests/scenario/stakes.rs`. Its first two tests were seen to fail without the fix, and the third, of the old units, passed before and after it.
