# The heartbeat of a slow candidate empties another proposer's slot (open)

**Found by.** Fuzz seed 110118329.

**Symptom.** Under `skip-absent` and `view-merge-unsigned`, slot 25 of validator 4 is empty with `orphaned`.

**Cause.** Validator 6 receives messages 10.3 s late in slots of 12 s, but sends without that delay. It proposes slot 24 and forms the certificate only 99 ms into slot 25.
By then it has sent validator 4 a heartbeat as an earlier candidate (S3) and has proposed slot 25, and validator 4 does not propose.
That block's certificate forms 199 ms into slot 26, after the next proposal.

**Attempt.** None. A heartbeat shows only that a candidate can send, so a fix needs a change to rule S3.

**Test.** `heartbeat_of_a_slow_candidate_empties_no_slot_of_another_proposer` is expected to fail.
