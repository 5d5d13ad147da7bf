# `check` lost the options of proofs without cost

**Found by.** An independent test of the corrected figures, by a model.

**Symptom.** For a virtual run of 0.6.0 with `prover.cost = "0ms"`, `check` counted 0 exercised options instead of 9.

**Cause.** The row recognized a prover in an old recording by a CPU time above 0.

**Fix.** It now uses the presence of that counter, whatever its value.

**Cost.** None.

**Test.** `check_keeps_the_exercised_options_of_proofs_without_cost`. On its fixture, the program without the fix counted 0 options instead of 4.
