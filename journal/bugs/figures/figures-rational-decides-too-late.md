# Rational builders released their proofs too late

**Found by.** An independent test of research results, by a model.

**Symptom.** With proofs of 300 kB and 2% packet loss, rational builders that never withheld lost 92 of 100 blocks, and bid as if each were certain.

**Cause.** The default `decision_time` came from a formula that ignores packet loss, and bids ignored the time of the release.

**Fix.** Whenever the budget is measured, further pilots hold the proofs and find the latest release that reaches a quorum. The default precedes it by four deviations, and by at least a quarter of the delivery time. The budget itself cannot serve, because a rational builder sends the proofs of all systems at once. A rational builder's chance is now at most that of a release at its `decision_time`.

The first attempt measured the latest release with which the block is proven. It had no no-ops, but up to 180 of 400 blocks had a split view.

These are 300 slots with 100 validators, 300 kB proofs and a volatility of 0%. None had a no-op or a split view.

| Network | Release in 0.6.0 | Release now |
|---|---|---|
| No loss | 726 ms | 761 ms |
| 1% loss, `cubic` | 726 ms | 548 ms |
| 1% loss, `reno` | 726 ms | 473 ms |
| 2% loss, `reno` | 726 ms | 393 ms |
| No loss, proofs of the default size | 840 ms | 840 ms |

The chance of a `decision_time` that the user sets first came from the budget. With two systems, blocks that were all no-ops then still got bids of 97%. A pilot of up to 64 slots now measures it, as `proving_budget.release_probability`.

**Cost.** Up to 172 further pilot slots in a run with rational builders and a measured budget.

**Test.** Both tests of `crates/virtual/tests/theory/rational.rs`. They were seen to fail without the fix. At that time the first one asserted only that no block is a no-op, and its second scenario had packet loss, under which a 1 MB proof is late even if it leaves at once.
