# `follow_records.py` rejected the records of runs with stakes or totals

**Found by.** An independent test of the clients, by a model.

**Symptom.** It left every node with `the certificate has 7 signers; expected 8`, or with `index out of range`.

**Cause.** It compared the number of signers with the quorum, which is a stake, and did not skip the marker and the totals of an extended
header.

**Fix.** It sums the signers' stakes, and skips both after it has computed the block id.

**Test.** The two tests of `VerificationTest` in `scripts/tests/test_follow_records.py` failed without the fix. The finder's script passes.

**Cost.** None.
