# A proof that preceded a late block counted as never received

**Found by.** A review of the arrival percentiles, by a model.

**Symptom.** A validator that got the proof in time, and its block only after the observation deadline, ranked last in the proof's percentiles.

**Cause.** The frozen view reports a timely proof, but only for a block that is known at the deadline. `LateProofReceived` reported only proofs that were late themselves.

**Fix.** That event also reports the proof, with its real arrival time, if its block was late.

**Test.** `proof_that_precedes_a_late_block_is_reported`, which fails without the fix.

**Cost.** One more event in such a slot. A trace calls it `late_proof_received`, although its time is before the deadline.
