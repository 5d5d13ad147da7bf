# An option counted as exercised although the builder had no proof

**Found by.** An independent test of the figures, by a model.

**Symptom.** `option_exercised` was true for a rational builder whose proof was too slow, whose prover had an outage, or that crashed while it proved.
That raised `option_exercise_percent`. Without a fault, it also removed `proof-late` no-ops from the `fault_free` rates.

**Cause.** The row combined the builder's decision, which is a function of the seed, with the absence of a published proof.

**Fix.** The row also requires that enough provers finished, and that the builder reported no overdue proof. A stop of a builder now records
each prover that it kills. [A later fix](fast-builder-clock-counts-option-without-proof.md) covers builders whose clocks are wrong.
Recordings of 0.6.0 count no provers, so they show only an overdue proof and an outage of all systems.

**Cost.** One measurement for each killed prover. Outcomes and payments are unchanged.

**Test.** `option_is_exercised_only_on_a_proof_that_was_computed`. The program without the fix gave `true` in the four of its scenarios that expect `false`.
