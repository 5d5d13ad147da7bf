# `bad-encoding` did nothing on the real backend if the last validator had most of the stake

**Found by.** An independent test of the core, by a model.

**How it showed.** Its blocks were proven live, and no-ops virtually.

**Cause.** The fault inverted the upper half of the shards. A validator holds at most K of its units, so nobody held that half, and the commitment did not cover it.

**Fix.** The inverted part starts no later than the last validator's shards.

**Tests.** `miscoded_payload_is_rejected_with_any_stakes` in `conformance.rs`. It failed without the fix.
