# A delay that began during a retrieval kept its window at the minimum

**Status.** Fixed, except for round trips of about half a slot on the slowest links.

**Found by.** An independent test of retrievals, by a model. Release 0.6.0 fails these runs too.

**Symptom.** With 7 validators, payloads of 2 MB, one downlink of 1 Mbit/s and a delay of 160 ms from slot 15 on, 5 of 20 runs violated availability. The parts used a tenth of the link.

**Cause.** The shortest round trips were kept for as long as any retrieval was overdue. Once the delay had begun, every response counted as queued, and the window stayed at 32 KiB.

**Fix.** On a saturated downlink, the node knows how long its own parts can queue. If the window is at its minimum, and a round trip exceeds the shortest by more than the link needs for four such windows,
the node forgets all shortest round trips, including those of the limit for each holder. A node without a saturated downlink does not, so the runs with one slow holder are unchanged.

| Runs of 20 that violate availability; 2 MB | Before | After |
|---|---|---|
| 7 validators, 1 Mbit/s, 160 ms | 5 | 0 |
| 7 validators, 700 kbit/s, 160 ms | 6 | 0 |
| 4 validators, 1.5 Mbit/s, 160 ms | 4 | 0 |
| 4 validators, 700 kbit/s, 160 ms | 10 | 4 |
| 7 validators, 500 kbit/s, 300 ms | 17 | 15 |
| 16 validators, 333 kbit/s, 300 ms | 18 | 16 |

We chose the rule with 598 random scenarios, of which 75 failed before and 62 after. One of those failed only after, with every downlink at 66 kbit/s and 3% loss.
We then ran 1,059 new ones with slow downlinks, slow holders, delays, loss, crashes and short slots. Of these, 102 failed before and 88 after, and none failed only after. The proven slots fell from 29,823 to 29,822.

**Attempts.** A threshold of two windows made five of the 598 scenarios fail that had passed, and one of no windows did no better. Forgetting the round trips after each slot in which the parts underuse a saturated link fixed fewer runs.

**Still open.** In a trace of the fifth row, the parts now arrive at about 230 kB a slot, on a link that carries 750 kB. We did not establish whether the window or the limit for each holder restricts them.

**Cost.** The rows of runs with an overdue retrieval on a saturated downlink can change.

**Tests.** `payloads_stay_available_if_a_delay_begins_during_a_retrieval` has the first row, which the program without the fix fails.
`payloads_stay_available_on_a_very_slow_downlink_under_a_long_delay` has the fifth, and is expected to fail.
