# One slow validator made an honest block a no-op under `segmented` gossip

**Found by.** Fuzz seed 80156006.

**Symptom.** Block 11 was a no-op with `payload-late`. Three validators completed its payload at 8,482 ms, against a deadline of 8,280 ms.

**Cause.** The validator outside the delay bound was the root of a stripe. The repair took four hops of 1,200 ms: a query, an offer, a request and the chunk.

**Fix.** In its second round of repair, a node that has some chunks and queries the publisher also requests from it the stripes that have neither a push nor a download.
About 32 members query the publisher in that round, which bounds its load. In the trace, the first round preceded the pushes of the other stripes, so a request in it would have duplicated them.

**Where else.** The same requests cover a root that is down. A node without any chunk, as with one stripe, still waits for an offer.

**Test.** The fuzz regression `slow-root-delays-stripe`, which fails without the fix.

**Cost.** A stripe that is requested in this way can arrive twice. In 303 random runs with loss, crashes or partitions, no-ops fell from 695 to 628 and empty slots from 1,652 to 1,644, although 16 runs proved fewer blocks.
The totals of 297 runs with a withholder, the calibration figures and the digests of two fault-free runs of 1,000 validators are unchanged. We did not run the five studies again.
