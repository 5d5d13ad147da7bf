# Under `whole` gossip, a block waited behind a payload of the slot before last

**Found by.** A model's [review of loosened checks](loosened-checks.md), with fuzz seed 12774.

**Symptom.** Exactly Q validators were up. One got the block after 336 ms, and the slot was lost.

**Cause.** The payload reached the proposer 157 ms before its slot, and that validator 33 ms earlier. Their IDONTWANTs crossed, so the proposer queued a copy for it. A6 paces
by the rate of the uplink, but one connection can be far slower, and the block used the same one. Our first guess, too many copies on the downlink, was wrong: that validator is in a datacenter.

**Fix.** After a payload's deadline, an IDONTWANT cancels the chunks that still wait for its sender.

**What failed.** We first cancelled at any time, and proofs too. With the other changes of that build, `gossip-overload` without faults and with 300 validators lost a slot in 3 of 21 seeds, against none
before. A builder lacked the proof when it bid under the published rule. One was the seed of `either_cause_alone_leaves_every_block_proven`. The narrower rule leaves timely gossip as it was calibrated, and those three seeds lose no slot.

**Where else.** Chunks that are already written cannot be cancelled, and paced chunks of proofs are not. We have no failing case for either.

**Test.** The case `stale-payload-delays-block` fails without the fix. Its mutant is `a6-idontwant`.

**Cost.** None that we measured.
