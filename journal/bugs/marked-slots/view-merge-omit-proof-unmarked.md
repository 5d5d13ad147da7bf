# Under `view-merge`, a kill before `omit-proof` changed unmarked slots

**Found by.** An independent test of recent fixes, by a model. [The marks under `omit-proof`](omit-proof-phase-unmarked.md) had covered it until they were limited to the weaker rules.

**Symptom.** With `omit-proof` and `slow-builder` from slot 8, killing the builder of slot 7 made slots 10 to 36 unmarked no-ops. They are empty without the kill.

**Cause.** `view-merge` stalls only behind a tip with a timely proof. The kill removed that proof, so the chain continued until the next timely one.

**Fix.** Under `view-merge`, the marks apply if the slot has a second fault. Without one, they last while slots are saved and the current or previous proof can be late.

**Test.** `omit_proof_is_marked_under_view_merge_while_proofs_can_be_late`.

**Cost.** Any second fault counts, also one that delays no proof.
