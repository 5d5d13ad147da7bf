# A `choose-winner` builder lost auctions

**Found by.** A review of the code by a model, confirmed by a run.

**Symptom.** It lost 20 of 60 auctions to a `fit-deadline` builder of twice its speed.

**Cause.** It bid the whole value of its own shrunk block, which can be less than a rival's bid for a larger block.

**Fix.** It bids the highest value of any builder's block, which no other bid exceeds. `secret-proof` and `withhold-block` share that code.

**Cost.** Such a bid can exceed the value of the builder's own block. Runs in which all builders offer the same block are unchanged.

**Test.** `chosen_winner_outbids_the_larger_block_of_a_faster_builder` in `crates/virtual/tests/theory/builder_faults.rs`. It was seen to fail without the fix.
