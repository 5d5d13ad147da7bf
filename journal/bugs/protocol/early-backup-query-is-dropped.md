# The builder drops a backup relay's query that closely follows a large proof

**Status.** Open. No fix was tried. All five promises hold, and no slot is empty.

**Found by.** The fuzzer, in seed 5011715.

**Symptom.** An honest block with a proof of 20 kB is a no-op with the reason `split-view`. Twelve of 16 validators do not forward, and the validator with 60% of the stake gets the proof 27 ms late.

**Cause.** That validator asks the builder once, a delay bound before the deadline (F8). Its query arrives 53 ms after the proof's publication, when the forward of its proof relays is not yet overdue.
The builder drops such a query, and the validator asks nobody else that answers until its deadline.

**Why it is open.** A repeated or standing query would add copies while the first ones are in transit. Such copies [have overloaded builders](../gossip-and-links/tproto-backup-relays-overload-builder.md) before.

**Test.** `honest_block_of_seed_5011715_is_proven` is expected to fail.
