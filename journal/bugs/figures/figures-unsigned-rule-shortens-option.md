# Under a rule that accepts late proofs, rational builders decided far too early

**Found by.** An independent test of research results, by a model.

**Symptom.** Under `view-merge-unsigned` with proofs of 300 kB, the default `decision_time` was 174 to 595 ms instead of about 700 ms, and as few as 6 of 200 options were exercised instead of 33. No release had this bug: it came with the pilots that measure that time.

**Cause.** The pilots counted a block with the reason `late-proof-accepted` as one whose proof reached a quorum. They saw success, failure and success again, and made a large deviation of that.

**Fix.** Such a block counts like a split view if its proof was late. A proven block whose reason names the payload or the rule says nothing about the proof, and still does not count against the release.

**Cost.** None.

**Test.** `default_decision_time_ignores_late_proofs_that_the_voting_rule_accepts` in `crates/virtual/tests/theory/rational.rs`. It was seen to fail without the fix.
