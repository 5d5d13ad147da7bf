# Any builder fault made a rational builder honest

**Found by.** An independent test of research results, by a model.

**Symptom.** With 16 validators and a volatility of 150%, an outage of a spare proof system lowered the no-ops from 23% to 0%.

**Cause.** `find_proof_option` gave no option unless the block had no fault at all.

**Fix.** Only a fault that decides the release of the proof removes the option: `withhold-proof`, `split-view`, `vanish` and `secret-proof`.

**Cost.** Runs with rational builders and other builder faults have other rows.

**Test.** `fault_that_leaves_the_proof_valid_and_in_time_changes_no_result` in `crates/virtual/tests/theory/invariance.rs`. It was seen to fail without the fix.
