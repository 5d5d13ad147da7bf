# Three ways in which the weaker rules lost an honest block

**Found by.** Fuzz seeds and directed scenarios, run by a model. Each has a case in `crates/verify/fuzz/regressions/`, which was expected to fail before.

## `late-large-proof-splits-committee`, from seeds 2956 and 50005677

**Symptom.** With six of eight validators up, two got a large proof only by their request at the deadline. The committee had no evidence, the next slot was empty, and the block after it carried `noop`.

**Cause.** A relay was down, so its group got the block after 15 ms. The proof had been gossiped after 1 ms, and a node dropped the chunks of a proof whose block it lacked. Mesh peers send a chunk once, and announce only to other peers.
Under `view-merge`, evidence hid the loss.

**Fix.** A node buffers those chunks without their bytes, up to two proofs for each peer, and handles them when the block arrives.

**Where else.** Whole proofs, shards, payload chunks and announcements that overtake their block were buffered already.

**Test.** `gossiped_proof_that_overtakes_its_block_is_timely`, which the mutant `f6-early-chunks` fails.

## `equivocator-signs-fallback`

**Symptom.** With large proofs and a rule without evidence, builders bid `noop` after every empty slot, and an equivocating proposer signed that bid.

**Cause.** A builder did not tell an absent proposer from one that lacks the proof, which [halts the chain](core-large-proof-permanent-halt.md) without that bid.

**Fix.** The observations that follow an empty slot tell them apart. A builder bids `noop` too only if N - Q + 1 validators report `late`, or if a proposer has published observations and then no block.
The second reason keeps the halt away if enough validators have the proof but the proposers do not.

**Where else.** Under `committee`, builders bid both outcomes after an empty slot whenever the committee had not decided. The same conditions apply there now.
A Byzantine builder can still supply the bid, and two Byzantine proposers in a row could provoke it. These rules accept `noop` after an empty slot by definition.

**Test.** `slot_without_a_block_causes_no_noop_bid` and `proposer_that_refuses_every_bid_causes_a_noop_bid`, which the mutants `a1-needless-fallback` and `a1-refused-bids` fail.

**Cost.** One more empty slot if most validators have a large proof and two proposers in a row cannot get it.
With the jitter of scenario format 3, this change made `both_causes_cost_honest_successors_of_attacked_blocks` fail: the overload split the views of honest block 18, which cost slot 19. The runs first differ by 1 ms in slot 14.
Seeds 2 to 9 have no such slot before or after, and the unchanged test passes with the jitter of format 4. Its assertion that only attacked blocks lose successors therefore depends on the draws.

## `equivocating-committee`, from seed 1726

**Symptom.** One equivocating member of a committee of two is `late` evidence, so builders bid `noop` and validators accept it. Three of seeds 50,000,000 to 50,007,999 failed likewise.

**No rule can prevent it.** `committee` is defined to accept that evidence, and a Byzantine proposer signs the bid. The check was wrong: it excused every block beside `false-observation`, whoever lied, and none beside `equivocate`.

**Fix.** The fuzzer computes the block's committee, and excuses a dropped timely proof only if the members that sign false views reach the threshold alone.
The allowance for an interval's last block is narrower too. It needs a dropped timely proof, an empty next slot, and a fault between the interval's end and the next block.

**Test.** `committee_excuses_a_noop_only_if_its_byzantine_observers_reach_the_threshold` and `last_block_may_be_a_noop_only_after_an_empty_slot_and_a_later_fault` have the cases that are not excused.
