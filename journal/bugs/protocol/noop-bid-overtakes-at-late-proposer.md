# A proposer with a late payload took a `noop` bid that had overtaken its `proven` bid

**Found by.** The fuzzer, in seed 4000348. Seed 4029643 passes with the fixes of this version too, and was not traced.

**Symptom.** An honest block became a no-op with the reason `data-uncertain`.

**Cause.** Three validators did not forward, so the payload reached the next proposer after the deadline, and both outcomes had evidence. A2 lets such a proposer choose `proven`
if every bidder has bid `proven`. All 40 builders did, but at the start of the slot one `noop` bid was under 0.1 ms ahead of its `proven` bid. A4 made the proposer wait for that bid only if
half of the validators were `timely`, which A2 does not require.

**Fix.** With `timely` evidence, a proposer that has received the payload at any time waits until A4's first timeout, as [a `timely` one does](late-noop-bid-overtakes-proven-bid.md).
It does so [only while another builder's `proven` bid is outstanding](useless-wait-empties-slots.md).

**Tests.** `proposer_with_a_late_payload_waits_for_the_proven_bids` and the case `noop-bid-overtakes-at-late-proposer`. Both fail without the fix.

**Cost.** If both outcomes have evidence and the block becomes a no-op, such a proposer proposes up to a quarter of the prevote deadline later.
