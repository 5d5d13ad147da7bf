# Under unpaced `whole` gossip, retrievals failed on links that could carry them

**Found by.** A model, which ran the scenario of `payloads_stay_available_if_every_downlink_is_slow_under_unpaced_whole_gossip` with 240 seeds instead of its six.

**Symptom.** With every validator's downlink at 1,200 kbit/s, 55 runs violated availability. Such a link carries 14.4 MB in the 8 slots of a retrieval, and a payload has 2 MB.

**Cause.** This mode requested only whole shards, which wait behind pushed payloads or are dropped with them. It requested no parts, because those [once only added to the overload](protocol-whole-retrieval-regresses.md).
That reason ended when parts got [their own priority](fuzz-retrieval-on-slow-downlink.md), but the exception remained.

**Fix.** An overdue retrieval requests parts in every mode. Parts are no gossipsub messages. Unpaced `whole` still has no budget and no reservation, so its gossip sends what it did.

Each cell has the runs that violate availability, and the proven blocks of all runs. Unless a row says otherwise, there are 7 validators, payloads have 2 MB, the fault lasts 31 slots, and the seeds are 1 to 40.

| Slow links | Before | After |
|---|---|---|
| All downlinks at 1,200 kbit/s, 240 seeds | 55; 2,144 | 0; 2,137 |
| The same under `sampling`, 40 seeds | 9; 360 | 0; 354 |
| All at 500 kbit/s | 40; 360 | 0; 340 |
| All at 700 kbit/s | 36; 360 | 0; 356 |
| All at 1,000 kbit/s | 13; 358 | 0; 357 |
| All at 2,000 kbit/s | 1; 414 | 0; 409 |
| All of 13 at 1,000 kbit/s | 1; 357 | 0; 356 |
| Two at 700 kbit/s | 40; 1,221 | 0; 1,220 |
| Two at 1,000 kbit/s | 30; 1,218 | 0; 1,219 |
| Three nodes at 200 kbit/s, 200 kB | 33; 1,425 | 0; 1,425 |
| Three nodes at 200 kbit/s, 600 kB | 40; 1,426 | 0; 1,425 |
| Four at 700 kbit/s in both directions, 600 kB | 2; 444 | 0; 436 |
| All uplinks at 2,000 kbit/s | 0; 455 | 0; 436 |
| None, with 4 of 13 down and a delay | 0; 1,175 | 0; 1,175 |

**Cost.** The rows of unpaced `whole` runs with an overdue retrieval change. Parts take bandwidth from gossip, so the overloaded runs above prove up to 6% fewer blocks.
With slower uplinks, they [cost up to 31% of the blocks](tpush-unpaced-parts-cost-blocks.md). With packet loss and a delay, they [can fail retrievals](tpush-unpaced-parts-fail-under-loss.md) that succeeded before.
In 896 random scenarios of slow links, the fix removed the violations of 50 runs and added violations to 3.

**Test.** `parts_overtake_the_pushes_of_unpaced_whole_gossip` fails without the fix.
