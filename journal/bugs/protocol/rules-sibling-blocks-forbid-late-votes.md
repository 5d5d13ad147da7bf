# Blocks on the head's sibling forbade every late vote

**Found by.** An independent test of [the first fix](rules-lost-votes-exhaust-memory.md), by a model.

**Symptom.** With a `loss` from 19% to 85% of each slot and a `delay` of 65 ms, two certified branches grew in turn, to 959 unsaved blocks in 2,000 slots.

**Cause.** Bids on the head arrived after A4's timeouts, so each proposer took a bid on a lower block. A10 looked only for blocks above the proposer's head.

**Fix.** A10 also applies to the parent of each bid. It still waits for at most two slots after a block.

**Where else.** The auction is the only place where a proposer chooses a parent. [The other find](rules-late-votes-lost-memory-still-grows.md) lists what remains unbounded.

**Test.** `memory_stays_bounded_while_bids_on_the_head_are_late`, whose mutant is `a10-bid-parent`. The script passes, with 34 unsaved blocks and 25 MB over 2,000 slots.

**Cost.** From 32 unsaved blocks, up to two empty slots after a block.
