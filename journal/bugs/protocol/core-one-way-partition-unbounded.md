# Memory and disk grew during a one-way partition

**Found by.** An independent test of the protocol core, by a model.

**Symptom.** From slot 100 to 780, a validator's store grew from 67 to 518 MB and its memory from 56 to 209 MB.

**Cause.** The cut-off side still received Q observations, so A3 let it propose blocks that nobody could certify or drop.

**Fix.** [A8 and A9](../figures/results-stall-cost-grows-quadratically.md), with the same test and cost. The script now measures 71 to 73 MB of store, and 46 to 40 MB of memory.
