# `slotsim-history` accepted records that nobody had signed

An independent test of the clients, by a model, found it. Proxies replaced half of the chain with unsigned blocks, and the exit status was 0.

**Cause.** A certificate page of 32 blocks without a vote certificate counted as verified. No client requested the next page.

**Fix.** A certificate request follows the pages on the same node until one has a vote certificate. A page that does not continue the previous
one, or a 404 for it, is a violation. If the node stops answering, the record stays unverified.

**Elsewhere.** The checker now also rejects a `proof` field that differs from the successor's proof, `payload_expired` within the retention or without
one, and `pending`, 404 or 409 for a transfer where the history shows that the builder knew of its execution.

**Tests.** `record_is_certified_only_if_its_pages_lead_to_a_vote_certificate`, `rejects_a_proof_field_that_is_not_the_proof_of_the_successor` and
`rejects_the_denial_of_an_executed_transfer`. Only the last was run without the fix, and failed. With the finder's script the exit status is 1.

**Cost.** One more request for each page. A history of version 1 does not show which pages lacked a vote, and keeps its verdict.
