# The sampling error of each group's pilots decided which of two equal builders won

**Found by.** An independent test of the fixes of the pilot runs, by a model. The [pilots for each group of builders](settle-rare-slow-builder-bids-as-certain.md) had caused it.

**Symptom.** With uplinks of 1,000 and 1,001 Mbit/s, equal win shares and a chance of about 30%, one builder won all 400 slots under 5 of 8 seeds. A `decision_time` for one honest builder, which never uses it, also changed the winners.

**Cause.** Any difference in a link or a decision time made a group with its own estimates. Bids span only a factor of 1.25, which the errors of two estimates often exceed.

**Fix.** Each estimate has a standard error. The groups are measured by decreasing win share, and one whose estimate is within three standard errors of an earlier group's uses that one. This applies to the
budget, the budget of held proofs, the probability of a release and that of late payloads. Only a rational builder's decision time separates groups. A scenario with one group has the estimates that it had.

**Failed attempt.** With the standard error of independent trials, the two budgets stayed separate under 3 of 100 seeds. Over 40 seeds, the mean varied by about 0.65% of the slot, which is about 1.5 times that error. With that factor, the wins were even under all of 200 seeds.

**Cost.** A real difference of up to about 1.5 deviations of the budget can be missed. A test of significance can still separate equal groups under a rare seed. Each group keeps its own smallest late payload and default decision time,
because a slower builder would otherwise bid as certain for blocks that are late.

**Tests.** `sampling_error_of_the_pilots_does_not_decide_between_equal_builders` and `decision_time_of_an_honest_builder_changes_no_row` in `crates/virtual/tests/theory/builder_links.rs`, whose scenarios were seen to
fail without the fix, and the unit tests of `crates/model/scenario/src/calibration/sharing.rs`.
