# Two empty slots made a split block a no-op, although every builder held its payload

**Found by.** An independent test of [the fix for evicted payloads](proven-bids-for-evicted-payload.md), by a model. That fix caused it, so no release has it.

**Symptom.** Under the weaker rules with `sampling`, pauses split the views of a block and emptied the next two slots. Three of four such blocks were no-ops, and in a second case a third slot was empty.

**Cause.** Any failed `proven` block counted as a failed supply of shards, including one of the next slot, in which no node can have evicted the payload.

**Fix.** Only a block that fails three or more slots after the parent counts. The 165 variants and four seeds of the halt still pass.

**Where else.** A block that fails that late for another reason still counts, because a proposer cannot see why prevotes are missing. C4 allows either outcome then. The first case with three empty slots has no no-op.

**Test.** `split_block_is_proven_after_two_slots_without_a_quorum`. Its scenario has three no-ops without the fix; the test itself was not run without it. The script passes, and the second case has its block again.

**Cost.** After an eviction, one further slot can be empty before the fallback to `noop`.
