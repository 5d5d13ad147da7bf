# One slow validator made an honest block a no-op under `segmented` gossip

**Found by.** Fuzz seed 80156006.

**Symptom.** Block 11 was a no-op with `payload-late`. Three validators completed its payload at 8,482 ms, against a deadline of 8,280 ms.

**Cause.** The validator outside the delay bound was the root of a stripe. The repair took four hops of 1,200 ms: a query, an offer, a request and the chunk.

**Attempt (c7565e2, reverted).** In its second round of repair, a node that had some chunks and queried the publisher also requested from it the stripes that had neither a push
nor a download. The seed passed. In 303 random runs with loss, crashes or partitions, no-ops fell from 695 to 628, although 16 runs proved fewer blocks.

An independent test of that change, by a model, then showed a worse bug. Under a uniform `delay`, nodes requested stripes that were already on their way, and the duplicates seem to
have delayed the builder's proof. With 28 validators, builders on `home` links, 2 MB payloads, a delay of 90 ms and 300 kB proofs, 13 of 16 honest blocks became no-ops, against none before.
On the default links, duplicate bytes rose 3.7 times. A node cannot tell a slow root from a slow network without the offer.

**A second cause, fixed.** An independent test, by a model, showed that a crashed root has the same effect: 70 no-ops in 20 runs of 40 slots, with 6 validators and 115 ms a hop.
They lasted up to 14 slots after the crash. A node replaced its parent only at the payload's own deadline, and only by a peer that had served the stripe by then.
A repair that missed the deadline therefore missed it again in the next slot. A node now also subscribes when a late repair completes.
That leaves 11 no-ops, at most one a run, and 10 of them in the slot of the crash. The fuzz seed passes, and 2 of 200 other seeds of its case fail, against 14.

**Open.** The first payload after a root fails still needs the repair's hops.

**Tests.** The original case is `late-repair-finds-no-parent`, which must pass and catches the mutant `late-subscription`.
`slow_root_of_a_stripe_makes_no_honest_block_a_noop` has seed 161 of it, and is expected to fail.
