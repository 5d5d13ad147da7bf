# Under `announced` gossip, a payload reaches only two faulty validators

**Status.** Open. One fix was tried. All five promises hold.

**Found by.** The fuzzer, in seed 4041402.

**Symptom.** An honest block is a no-op with the reason `payload-late`. Five of 16 validators do not forward, and only two of those get the payload.

**Cause.** Those two are the builder's whole mesh. A publisher announces to other peers only if no mesh peer responds, and both do. The other validators query only validators.

**Attempt.** A publisher whose mesh was below its lower bound also announced the chunks to as many validators as a full mesh would add. The case passed.
Of 568 random runs under `announced`, most of them with large proofs, one had fewer no-ops and two had more, in one of them 19 instead of 10. We did not keep it.

**Test.** `honest_block_of_seed_4041402_is_proven` is expected to fail.
