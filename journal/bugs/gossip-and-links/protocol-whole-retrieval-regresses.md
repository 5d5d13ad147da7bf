# Under `whole` gossip, a retrieval in parts stalled if the holders were congested too

**Found by.** An independent test of the protocol, by a model. It was a regression from [the flow control](fuzz-retrieval-on-slow-downlink.md), and no release had it.

**Symptom.** With 2 MB payloads and every validator's downlink at 2 Mbit/s, which is 1.5 payloads a slot, validators returned no payload within 8 slots. Version 0.6.0 passed.

**Cause.** Under `whole`, a request shares a queue with chunks. A saturated holder therefore gets it up to a slot late, or drops it. Parts need a round trip for each window of 256 KiB,
and the traced retrieval got about 100 kB a slot on an otherwise idle link. A whole shard needs one request, but four rules stopped those: the reservation and the budget withheld
the requests, arriving parts suspended them, and a paused holder dropped the response. The earlier tests slowed only some of the holders.

**First fix, since replaced.** Under `whole`, these rules no longer apply to the shards of a client's retrieval, as long as the link carries a shard in a slot.
The parts are then requested from the other end of the holders' order, so that they duplicate fewer shards.

Each cell has the runs that violate availability, with 2 MB payloads and a `bandwidth` fault in slots 5 to 35 of 40.

| Validators | Slow downlinks | kbit/s | 0.6.0 | Before | After |
|---|---|---|---|---|---|
| 7 | All | 500 | 24 of 24 | 8 of 8 | 24 of 24 |
| 7 | All | 700 | 20 of 24 | 8 of 8 | 18 of 24 |
| 7 | All | 1,000 | 9 of 24 | 7 of 8 | 2 of 24 |
| 7 | All | 1,200 | 7 of 24 | 8 of 8 | 0 of 24 |
| 7 | All | 1,400 | 4 of 60 | 3 of 4 | 2 of 60 |
| 7 | All | 1,500 | 5 of 60 | 7 of 8 | 0 of 60 |
| 7 | All | 2,000 | 0 of 24 | 4 of 8 | 0 of 24 |
| 13 | All | 1,000 | 3 of 60 | 8 of 8 | 3 of 60 |
| 13 | All | 1,500 | 0 of 24 | 7 of 8 | 0 of 24 |
| 7 | Two | 700 | 23 of 24 | 8 of 8 | 20 of 24 |
| 7 | Two | 1,000 | 22 of 24 | 0 of 8 | 1 of 24 |

At 1,400 kbit/s the link carries 1.05 payloads a slot, so the manual's limit for `whole` now reads "about one payload a slot or less".

With `pace_forwards = false` no push is paused, so the parts only added to the overload. That mode then requested no parts, [until they overtook chunks](unpaced-whole-pushes-starve-retrieval.md), and it makes no reservation.
Over 13 slow-link cases with 16 seeds each, 0.6.0 had 426 violations, the fix above alone 570, and this one 391. With all seven downlinks at 1,200 kbit/s, 1, 9 and 0 runs failed.

**Failed attempts.** A window of parts as large as one or two slots of the link still failed runs at 1,500 kbit/s, and raised the violations at 500 kbit/s by half.
Exempting the shards from only the reservation and the pauses left 7 of 8 runs failing with 13 validators at 1,500 kbit/s.

**Later.** Parts and their requests [now overtake chunks](fuzz-retrieval-on-slow-downlink.md) under `whole` too, which removes the cause. The exemptions are gone with their two unit tests.
Of the table's rows we repeated eight, with 8 seeds each, and none has a violation.

**Cost.** The rows of `whole` runs with an overdue retrieval change. A link may carry both a shard and parts of it. The reported scenario keeps its digest under `segmented` and `announced`.

**Tests.** `payloads_stay_available_if_every_downlink_is_slow_under_whole_gossip` and its unpaced twin are in `slow_downlinks.rs`. Their scenarios failed when the program without the fix ran them;
the tests themselves were not built without the fix.
