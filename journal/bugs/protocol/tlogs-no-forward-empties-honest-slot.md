# A proposer that got the parent block late never asked for its large proof

**Found by.** Fuzz seed 81000401, which an independent test by a model ran. Version 0.6.0 fails it too.

**Symptom.** With `no-forward` on under a third of the stake and proofs of 20 kB, the slot of an honest proposer was empty (`outcome-rejected`).

**Cause.** The proposer's relays forwarded neither the parent block nor any of its data, so [A11](fuzz-no-forward-delays-payload.md) did not apply. It fetched the block just after the observation deadline.
The queries for a large proof (F5) left only at that deadline, for the blocks known then. Without the proof it could take only a `noop` bid, which the timely validators refused.

**Fix.** The queries also leave when a block arrives between its observation deadline and the next prevote deadline. Of 200 other seeds of the case, 3 failed before and none does now.

**Cost.** Up to eight queries and their answers for such a block. Only runs with large proofs and late blocks change their rows.

**Test.** The regression case `late-block-gets-no-proof-query`, which failed without the fix.
