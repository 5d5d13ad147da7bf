# A lower bid won while a higher `noop` bid was held

**Found by.** An independent test of the studies, by a model. No release has it.

**Symptom.** Under `frozen-only` at 100 ms a hop, late proofs were accepted in 9.2% of the slots instead of 2.8%.

**Cause.** A4 holds a `noop` bid briefly, for a `proven` bid that it may have overtaken. The auction omitted a held bid from its ranking, and took a lower one at once.

**Fix.** A held bid is ranked like any other, and the proposer waits only while every bid is held. Waiting for the best bid instead would let builders delay a block by bidding again.

**Where else.** A4's other waits apply to bids of a lower rank than the awaited one.

**Test.** `held_noop_bid_outranks_a_lower_bid`, whose mutant is `a4-held-bid`. The script passes.

**Cost.** None.
