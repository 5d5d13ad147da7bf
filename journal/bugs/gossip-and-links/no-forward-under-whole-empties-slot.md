# Under `whole`, a third that forwards no 2 MB payload empties an honest proposer's slot

**Status.** Open. No fix was tried, and the cause was not traced.

**Found by.** Fuzz seed 503287. Commit 3fe270d7 fails it too.

**Symptom.** Four of 13 validators with equal stakes do not forward, and slot 12 of an honest proposer has no block. All five promises hold.

**Test.** `honest_proposer_has_a_block_beside_validators_that_forward_no_large_payload` has the shrunk case, and is expected to fail.
