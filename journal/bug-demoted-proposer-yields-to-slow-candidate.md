# A healthy first candidate yielded its slot to a slow one

**Found by.** An independent test of the protocol, by a model. It is a regression of b0f16c5.

**Symptom.** Under `skip-absent`, a builder's `omit-proof` emptied slot 21 of validator 4, which is also the first candidate of slot 22. Slot 22 was empty too, with the false cause `bids-refused`.

**Cause.** S3 ranked a candidate last after any uncertified block, also one that the validators had refused. Validator 4 yielded to validator 6, which receives every message 1 s late and had no bids.
The checker had no cause for a proposer that yields.

**Fix.** A candidate keeps its rank if the relays of groups with Q validators acknowledged its block before the prevote deadline. One acknowledgement was not enough:
in seed 110118329 the slow validator's clock is ahead, and a nearby relay answers before the delay starts.
A candidate that ranks last and yields now reports that, and a slot without a block then has the cause `proposer-yielded`.

**Test.** `proposers::proposer_of_an_uncertified_block_keeps_the_next_slot_after_a_timely_acknowledgement`, whose mutant is `s3-acknowledgement`.
In the virtual engine's `reasons.rs`, `proposer_of_a_refused_block_does_not_yield_to_a_slow_candidate` and `slot_yielded_to_a_slow_candidate_has_the_cause_proposer_yielded`.
With `omit-proof` at 30% beside the slow validator, eight seeds of 200 slots have 591 empty slots, as before b0f16c5. With that commit alone they had 597.

**Cost.** No further message. The recording has one more kind of milestone.
