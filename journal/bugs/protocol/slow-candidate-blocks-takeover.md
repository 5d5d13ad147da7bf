# The heartbeat of a slow candidate emptied another proposer's slot

**Found by.** Fuzz seed 110118329, run by a model.

**Symptom.** Under `skip-absent` and `view-merge`, slot 25 of validator 4 was empty with `orphaned`.

**Cause.** Validator 6 receives messages 10.3 s late in slots of 12 s, but sends without that delay. It proposed slot 24 and formed the certificate only 99 ms into slot 25.
By then it had sent validator 4 a heartbeat as an earlier candidate (S3) and had proposed slot 25, so validator 4 did not propose.
That block's certificate formed 199 ms into slot 26, after the next proposal. A heartbeat shows only that a candidate can send.

**Fix.** A candidate whose own block was the only one of the previous slot, and has no certificate at the deadline, ranks last. It sends no heartbeat and yields to any, so heartbeats and blocks now also go to earlier candidates.

That alone moved the failure to slot 26. The heartbeats for validator 6 waited behind older messages of their connections, while the builders' bids did not, so it proposed a competing block.
A candidate that shows such a delay therefore waits for heartbeats until a quarter of the prevote deadline. That is one that ranks last, or one other than the first whose head's certificate arrived after the deadline.

A slow first candidate still loses the first slot that it proposes, as under `scheduled`. The rule was [narrowed later](demoted-proposer-yields-to-slow-candidate.md). The row of an empty slot names the first candidate that was up, also if that one ranked last.

**Test.** The case `slow-candidate-blocks-takeover` fails without the fix. So do `proposers::proposer_of_an_uncertified_block_yields_the_next_slot` and
`proposers::candidate_with_a_late_head_waits_for_a_late_heartbeat`, whose mutants are `s3-demotion` and `s3-late-head`.
`proposers::proposer_of_an_uncertified_block_takes_the_next_slot_if_no_other_candidate_is_up` covers the case without another candidate.

**Cost.** Up to 12 heartbeats instead of 6 in a slot under S3. If such a candidate waits and no other is up, its block is a quarter of the prevote deadline late. `scheduled` is unchanged.
