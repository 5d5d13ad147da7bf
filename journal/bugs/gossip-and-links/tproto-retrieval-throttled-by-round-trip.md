# A long round trip limited a retrieval like a congested holder

**Found by.** An independent test of the protocol, by a model. It was a regression from [the limit for slow holders](tcore-parts-starve-holder-uplink.md), and no release had it.

**Symptom.** With 4 validators, payloads of 2 MB, one downlink of 4 Mbit/s and a delay of 160 ms, 11 of 12 runs violated availability.

**Cause.** A holder whose responses took over a quarter of a slot got one request for each slot of the retrieval's age. Under a delay that is every holder, and each could then send only 0.8 MB in 8 slots.

**Fix.** The limit is at least the number of requests with which the holder, at its shortest round trip, sends the rest of its shard by the retrieval's sixth slot.
For the small shards of a slow holder that is about one, as before. A comparison with the shortest round trip alone would not detect a holder whose queue is full from the first request on.

| Runs of 20 that violate availability | 0.6.0 | Before | After |
|---|---|---|---|
| 4 validators, 160 ms, 4 Mbit/s | 0 | 17 | 0 |
| 4 validators, 300 ms, 4 Mbit/s | 4 | 19 | 0 |
| 4 validators, 160 ms, 1.5 Mbit/s | 20 | 20 | 0 |
| 10 validators, 300 ms, 2 Mbit/s | 8 | 18 | 1 |
| 4 validators, 160 ms, 700 kbit/s | 20 | 20 | 9 |

The last two rows had 1 and 10 before the limit for slow holders existed. We did not trace their failures. In the last, the link carries 1 MB a slot.

**Attempts.** Measuring the shortest round trips anew while the parts underuse the downlink gave 0 and 7 in those rows. Not shrinking the window then gave 0 and 9. We kept neither, because they
raised the failed runs with a slow holder from 6 of 400 to 9 and 10.

**Cost.** With a slow holder, 6 of 400 runs fail as before, with 18 failed retrievals instead of 15. The rows of runs with round trips above a quarter of a slot can change.

**Test.** `payloads_stay_available_on_a_slow_downlink_under_a_delay` has the first three rows, which the program without the fix fails.
