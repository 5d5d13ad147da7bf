# A healthy first candidate yielded its slot to a slow one

**Found by.** An independent test of the protocol, by a model. It is a regression of b0f16c5.

**Symptom.** Under `skip-absent`, a builder's `omit-proof` emptied slot 21 of validator 4, which is also the first candidate of slot 22. Slot 22 was empty too, with the false cause `bids-refused`.

**Cause.** S3 ranked a candidate last after any uncertified block, also one that the validators had refused. Validator 4 yielded to validator 6, which receives every message 1 s late and had no bids.

**Fix.** A candidate keeps its rank if the relays of groups with Q validators acknowledged its block before the prevote deadline. One acknowledgement was not enough:
in seed 110118329 the slow validator's clock is ahead, and a nearby relay answers before the delay starts.

A proposer that was cut off during its own slot still yielded to the slow candidate. We first gave that slot a cause of its own, and then removed the loss instead:
a candidate that ranks last regains its rank if no block has arrived by half of the prevote deadline.

**Test.** `proposers::proposer_of_an_uncertified_block_keeps_the_next_slot_after_a_timely_acknowledgement`, whose mutant is `s3-acknowledgement`.
In the virtual engine's `reasons.rs`, `proposer_of_a_refused_block_does_not_yield_to_a_slow_candidate` and `demoted_proposer_takes_the_slot_that_a_slow_candidate_leaves_empty`.
With `omit-proof` at 30% beside the slow validator, eight seeds of 200 slots have 591 empty slots, as before b0f16c5. With that commit alone they had 597.

**Cost.** A candidate that regains its rank can compete with a block that is later still. In 92 random scenarios with slow or partitioned validators, that rule lowered
the empty slots from 4,694 to 4,670: five scenarios lost fewer, and one lost one more.
