# Under `whole` gossip, a block waited behind a payload of the slot before last

**Found by.** A model's [review of loosened checks](../../decisions/loosened-checks.md), with fuzz seed 12774.

**Symptom.** Exactly Q validators were up. One got the block after 336 ms, and the slot was lost.

**Cause.** The payload reached the proposer 157 ms before its slot, and it forwarded a copy to that validator. The block used the same connection, which was slow because of
[a bug in the model of BBR](../gossip-and-links/bbr-estimate-collapses.md). Our first guess, too many copies on the downlink, was wrong: that validator is in a datacenter.

**Fix.** That of the model. The protocol is unchanged.

**What we tried first.** An IDONTWANT cancelled the paced chunks that still waited for its sender, which also made the case pass. With the other changes of that build, `gossip-overload` without faults and with
300 validators lost a slot in 3 of 21 seeds, against none before. Cancelling only after the deadline avoided that. Once the model was fixed, the rule changed no count of outcomes in 24 runs with late payloads, so we removed it.

**Test.** The case `stale-payload-delays-block` fails without the fix.
