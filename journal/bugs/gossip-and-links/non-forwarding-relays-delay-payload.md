# Relays that do not forward make an early payload late on a slow network

**Status.** Open. No fix was tried. All five promises hold, and no slot is empty.

**Found by.** The fuzzer, in seed 4007292. Seed 4023902 has the same faults and symptom, and was not traced further.

**Symptom.** An honest block of 2 MB is a no-op with the reason `payload-late`, in the first slot in which 6 of 21 validators do not forward. Each hop takes almost a third of the delay bound.

**Cause.** Under `segmented` gossip, those relays push no chunk, so 14 validators miss the deadline at 45 ms. The traced one first queried at 20 ms. Its first responses came from the faulty
validators, from 30 ms on, and it completed the payload at 60 ms. [Probes](slow-root-delays-stripe.md) detect only a relay that is silent.

**Why it is open.** Earlier or redundant requests would shorten the repair. [That was tried](slow-root-delays-stripe.md) for failed relays, and the duplicates made more blocks no-ops than they saved.

**Test.** `non_forwarding_relays_make_no_honest_block_a_noop` is expected to fail.
