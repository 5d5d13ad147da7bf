# No evidence forms beside a lying third and a slow validator

**Found by.** The [unreleased work](unreleased-fixes.md) after 0.4.0, by a model. It suspected a defect of the protocol.

**Symptom.** An honest proposer's slot is lost as `no-evidence`, also on 0.4.0. `crates/verify/fuzz/known-failures/no-evidence-forms.toml` repeats the attack of the original case.

**Cause.** Of ten validators, three sign observations of a block that does not exist. A fourth is outside the delay bound in both directions, and lacks the parent at the deadline. The builder
gives its payload to three of the other six. Evidence needs four equal views, and the proposer has three of each. If a liar claims `timely` instead, only `proven` has evidence.
Three shards do not rebuild the payload, so that slot is lost too, as `parent-shard-late`.

**No rule closes it.** Three `timely` views may all be false, so they must not make `late` validators accept a proof. Three `late` views may all be false too, beside Q `timely` validators, so they
must not drop one. The mutants `o3-timely-threshold` and `o3-late-threshold` show both violations in the exhaustive model. The proposer cannot wait for the seventh view, which does not arrive within its slot.
Four of ten validators are faulty or outside the bound, so only six can be counted on, and a quorum is seven. The parent is decided once the seventh view arrives, and every promise holds.

**Test.** `split_views_beside_a_lying_third_and_a_slow_validator_cost_no_slot` is expected to fail.
Fuzz seed 23005737 drew the second form: its trace shows three `late` views, six `timely` views of which three are false, and three shards. Long fuzz runs can therefore report this kind.
