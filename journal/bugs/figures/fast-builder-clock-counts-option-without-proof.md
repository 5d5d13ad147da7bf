# A fast builder clock counted an option without a proof

**Found by.** An independent test of the corrected figures, by a model.

**Symptom.** With the builder's clock 1 ms ahead, `option_exercised` was true for a proof that took 3,600 ms against a deadline of 900 ms.

**Cause.** The row ignored the overdue report of a builder whose clock was ahead, and counted a prover that ended at any time.

**Fix.** After an overdue report, only provers that [finished by the deadline in true time](slow-builder-clock-hides-exercised-option.md) count.
On the virtual engine and the `fast` clock, a prover that the next block cancels now counts as killed.

**Cost.** A virtual run of 0.6.0 does not record when a prover ended, so `check` still counts this option there, as 0.6.0 did.

**Test.** `fast_builder_clock_exercises_no_option_without_a_proof`.
It was seen to fail without the fix.
