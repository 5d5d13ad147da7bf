# With 1,000 builders, 17 of 40 slots without a fault were no-ops

**Status.** Fixed.

**Cause.** Under `segmented` gossip, the publisher was the parent of every builder in a region with fewer than four validators for each builder. That rule spared a few validators.
With 1,000 builders the publisher sent 1,000 copies, which take 1.6 s at 2 MB. The validators' roots waited in the same queue, and 400,000 queries a slot followed.
We had blamed the link queues that overflowed, but `explain` showed a payload that left the builder until 1,405 ms.

**Fix.** The publisher serves at most 64 builders, so runs with fewer keep their trees.

| Option for the others | Result |
|---|---|
| Validators are their parents | Chosen unless the builders outnumber them. No builder then depends on another. |
| Builders form a tree with 16 children each, which differs by stripe | Chosen otherwise, because four validators cannot send 1,000 copies either. A failed parent costs a repair, as a failed validator does. |

With 1,000 builders and 4, 100 or 1,000 validators, all 40 slots are now proven, against 23 in each case.

**Tests.** `crates/virtual/tests/many_builders.rs`.
