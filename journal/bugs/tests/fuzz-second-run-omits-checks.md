# The fuzzer's second run omitted two checks

**Found by.** A review of the changes since 0.4.0, by a model.

**Symptom.** No seed showed it. Under a weaker rule, an accepted late proof hid any further violation of validity in its slot, and a retrieval without an answer passed.

**Cause.** The second run had its own loop over `violations`, which lists only the first finding of a slot. It did not call `check_last_retrievals`.

**Fix.** Both runs call `check_promises`, each with its own excuse, and `check_last_retrievals`.

**Test.** `second_run_excuses_a_late_proof_but_no_further_violation_or_unanswered_retrieval`. It does not compile without the fix.

**Cost.** None.
