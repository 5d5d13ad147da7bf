# With an estimate's error and a late decision, rational builders bid as certain for blocks of which half failed

**Found by.** An independent test of the fixes of the pilot runs, by a model. The fix for rational builders with several proof systems had caused it.

**Symptom.** With `prover = { cost = "73%", estimate_error = 0.2 }` and a `decision_time` at the budget's mean, 52 to 54% of the blocks were proven, and the builders assumed 75 to 100%.

**Cause.** The chance of a held proof was its chance under the budget, divided by that of a release at `decision_time`. That proportion holds for each real proving time. It was applied to the average
over the estimate's error, where it removed the chance that the proof is not ready.

**Fix.** With an error, the chance is `release_probability` times the chance under the budgets that are at least `decision_time`. The builders of the same runs now assume 54%.

**Cost.** An average over 32 budgets for each bid, only if there is an error and a release at `decision_time` is uncertain under the budget.

**Tests.** The two in `crates/model/scenario/src/beliefs.rs`. They were written with the fix, and only the tester's script was seen to fail without it.
