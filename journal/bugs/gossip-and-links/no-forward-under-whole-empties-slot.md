# Under `whole`, a third that forwards no 2 MB payload emptied an honest proposer's slot

**Found by.** Fuzz seed 503287. Commit 3fe270d7 fails it too.

**Symptom.** Four of 13 validators with equal stakes do not forward, and a slot of an honest proposer had no block. All five promises held.

**Cause.** Two of the three relays acknowledged the block and did not forward it, which left 8 of the 9 prevotes. The proposer sent the block to the other validators
after 120 ms. By then it had received its block's payload, and had written 2 MB for each mesh peer to its `home` uplink. Under `whole`, blocks share that queue.
The retries arrived after 372 to 421 ms, and the prevote deadline was at 300 ms. A relay's aggregate can wait behind its own forwards in the same way.

**Fix.** Until a validator has the prevote certificate of a slot, or the prevote deadline has passed, it paces those forwards of the slot that would still occupy its uplink at the first retry.
The uplink stays busy, and blocks and prevotes overtake the chunks that wait. With `pace_forwards = false`, nothing changes.

**Cost.** There is no new message. Seeds 1 to 100 of the case had 5 empty slots and now have none, with 0.3% more traffic. The rows of `whole` runs change if a large payload precedes the prevote certificate.

**Test.** `honest_proposer_has_a_block_beside_validators_that_forward_no_large_payload` has the shrunk case. It was an expected failure until the fix.
