# A reserved retrieval crawled on an idle downlink

**Found by.** An independent test of the core, by a model. It was a regression from [the flow control](fuzz-retrieval-on-slow-downlink.md), and no release had it.

**Symptom.** With 8 MB payloads, slots of 3 s and two of 7 validators down, 4 of 12 runs violated availability. The traced validator received 360 kB a slot on a link that carries 37 MB.

**Cause.** A reservation leaves a retrieval only its parts. Their window compared every round trip with the shortest of any holder, so a distant holder looked like a queue, and the window stayed at 32 KiB.
Even its maximum of 256 KiB did not grow with the payload.

**Fix.** Each holder has its own shortest round trip. It is at most `relay_timeout` above the shortest of all, because the first sample of a holder may include a queue.
The window can grow to a quarter of the largest payload. No run of the 12 fails now, and they prove 511 slots, against 422 before and 506 in 0.6.0.

**Cost.** The rows of runs with an overdue retrieval change. More parts can be outstanding, but they [no longer delay votes](tcore-parts-starve-holder-uplink.md).

**Test.** `large_payloads_stay_available_over_long_round_trips` has the scenario, which the program without the fix fails.
