# A proposer waited for a bid that could not come, and its slot was empty

**Found by.** An independent test of the protocol, by a model. It was a regression from [the wait of a proposer with a late payload](noop-bid-overtakes-at-late-proposer.md), and no release had it.

**Symptom.** With one `split-view` builder, an observation deadline of 60% and 4 of 16 validators behind a delay of 2.5 s, three consecutive slots were empty with the reason `block-late`.

**Cause.** A proposer with a late payload waited for every bidder to bid `proven`. The bids of the parent's builder do not count towards that, so with one builder no bid could end the wait.

**Fix.** A late payload alone makes the proposer wait only while another builder has bid `noop` and not yet `proven`. In 391 scenarios with late payloads and slow validators,
the rows equal those from before the regression, apart from the effects of unrelated changes.

**Test.** `proposer_with_a_late_payload_does_not_wait_for_the_only_builder`. Its scenario has the three empty slots without the fix. Both tests of the original bug still pass.

**Cost.** None was measured. A proposer still waits for another builder that never gets the payload.
