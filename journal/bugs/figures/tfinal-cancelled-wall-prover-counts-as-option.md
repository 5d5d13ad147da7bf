# On the wall clock, a cancelled prover can count as an exercised option

**Status.** Open. No fix was tried, and it has no test.

**Found by.** An independent test of the fixes of the figures, by a model.

**Symptom.** Under `--clock wall` with all clocks 45% ahead, `option_exercised` was true for a proof that the next block had cancelled.

**Cause.** `wall/driver/completions.rs` of `slotsim-node` logs no `ProverKilled` for it.
