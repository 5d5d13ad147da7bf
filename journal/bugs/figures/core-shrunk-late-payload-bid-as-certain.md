# Late payloads just below the whole size were bid as certain

**Found by.** An independent test of the core, by a model.

**Symptom.** Blocks of 1,999,800 B instead of 2 MB were all late, and got bids of 92% of their value.

**Cause.** The pilots tried only whole payloads, so the smallest late size was exactly 2 MB.

**Fix.** If builders can offer a part of a block, six further pilots bisect the smallest late size.

**Cost.** Up to 48 further pilot slots in such a run, if its whole payloads can be late.

**Test.** `partly_filled_block_is_bid_by_the_chance_of_its_own_size` in `crates/virtual/tests/theory/bids.rs`. It was seen to fail without the fix.
