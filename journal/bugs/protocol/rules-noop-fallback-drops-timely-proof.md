# The fallback to `noop` dropped timely proofs

**Found by.** An independent test of the voting rules, by a model. It is a regression of [the fix of the halts](core-withheld-payload-permanent-halt.md), and was never released.

**Symptom.** Under the three weaker rules, with only honest nodes, a block before an empty slot became a no-op although every validator was `timely`.

**Cause.** After every empty slot each builder sent a `noop` bid right behind its `proven` bid. The proposer ranked both alike, and signed the `noop` bid at once if the other was overtaken or lost.

**Fix.**

- A builder bids the fallback only once a `proven` block has failed without an equivocation. With large proofs and no evidence it still always does, because the proposer may then sign no block.
- A proposer that knows the proof to be timely, and knows a source of the data, ranks `noop` last and waits a quarter of the prevote round.
- Every `noop` bid of such a slot waits a sixteenth of that round after its arrival. That covers bids that arrive after the timeouts.

**Where else.** Seeds 30066, 30785, 32865 and 33166 failed under `committee` for another reason, and 0.4.0 has the same no-ops. Each block precedes an empty slot just as crashed validators return,
whose `late` observations can be a small committee's evidence. After an empty slot, Q `timely` observers now outrank that evidence, and the four seeds pass.

The fuzzer no longer excuses a no-op that a Byzantine proposer causes after an empty slot. Seeds 1804, 7000149 and 7000946 pass with all three allowances off.
The allowance for an interval's last block stays, because 29 of about the first 1,800 seeds need it. So does that for a lying committee, which this fix does not concern.
[Three cases stay open](weaker-rules-lose-honest-blocks.md).

**Test.** `lost_proven_bid_of_the_highest_bidder_drops_no_timely_proof` and the fuzz case `restarted-committee-member` failed before the fix.
`fallback_bid_that_overtakes_the_proven_bid_drops_no_timely_proof` and `slot_without_a_block_causes_no_noop_bid_beside_a_small_proof` fail without it too. The script passes under each rule, as do the four scripts of the halts.

**Cost.** If the slot after a sole builder's withheld payload has no block, one more slot is lost. After an empty slot, a `noop` block can be proposed later by those waits, and a higher bid that omits a timely proof no longer wins.
