# The manual implied that an empty slot has `payload_bytes`

**Found by.** An independent test of the core, by a model.

**Symptom.** The manual said that the row of an empty slot describes the most prevoted block, but its `payload_bytes` is empty.

**Cause.** Only the counts and times come from that block. `payload_bytes`, `proving_cost_ms` and `bid_value` come from the saved block, as `block_id` does.

**Fix.** `docs/reference/results.md` says so. Filling the cells would change the digest of every run with such a slot.

**Test and cost.** None, because only the manual changes.
