# A large proof that only the builders had halted the chain

**Found by.** An independent test of the protocol core, by a model.

**Symptom.** Under `view-merge-unsigned` or `frozen-only`, no block was proposed again after a partition of under one slot.

**Cause.** Every builder bid only `proven`, and a proposer refuses a bid that names a large proof which it lacks.

**Fix.** Builders bid `noop` too after the empty slot, as part of [the fallback to `noop`](core-withheld-payload-permanent-halt.md). The proposer still does not ask the bidder for the proof: that would accept a proof which is a whole slot late, and needs the bidder to answer.

**Test.** `large_proof_that_only_builders_have_costs_at_most_one_later_slot`, which the mutant `a1-fallback` fails. The script passes.

**Cost.** The slot after the block is still empty.
