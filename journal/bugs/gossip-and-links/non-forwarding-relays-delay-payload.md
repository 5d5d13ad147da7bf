# Relays that do not forward make an early payload late on a slow network

**Status.** Open. No fix was tried. All five promises hold, and no slot is empty.

**Found by.** The fuzzer, in seeds 4007292, 4023902 and 5007166. All have payloads of 2 MB, 40 builders and one validator outside the delay bound.

**Symptom.** An honest block of 2 MB is a no-op with the reason `payload-late`, in the first slot in which 6 of 21 validators do not forward. Each hop takes almost a third of the delay bound.

**Cause.** Under `segmented` gossip, those relays push no chunk, so 14 validators miss the deadline at 45 ms. The traced one first queried at 20 ms. Its first responses came from the faulty
validators, from 30 ms on, and it completed the payload at 60 ms. [Probes](slow-root-delays-stripe.md) detect only a relay that is silent.

In seed 4023902, a hop takes about 55 ms and the deadline is at 450 ms. The traced validator had the block at 110 ms and first queried at 232 ms. Its chunks arrived from 437 to 544 ms.
In seed 5007166, a hop takes about 370 ms and the payload has one stripe. Ten validators with the block and the proof lack it at the deadline of 3,000 ms, and the last one completes it from the builder at 4,297 ms.

**Why it is open.** Earlier or redundant requests would shorten the repair. [That was tried](slow-root-delays-stripe.md) for failed relays, and the duplicates made more blocks no-ops than they saved.

**Tests.** `non_forwarding_relays_make_no_honest_block_a_noop`, `honest_block_of_seed_4023902_is_proven` and `honest_block_of_seed_5007166_is_proven` are expected to fail.
