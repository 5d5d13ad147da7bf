# Slow uplinks started the backoff on idle downlinks

**Found by.** An independent test of recent fixes, by a model. It is a regression of [the rule for saturation](pushed-backlog-starts-no-backoff.md), and version 0.4.0 does not have it.

**Symptom.** With `announced` gossip, 2 MB payloads, downlinks of 1 Gbit/s and 60% of 16 validators on uplinks of 4 Mbit/s, honest blocks became no-ops.

**Cause.** The rule tested only the gaps between chunks. A peer with a backlog on its uplink also sends without a break, so its recipients backed off on nearly idle downlinks.

**Fix.** A full downlink delivers chunks at its own rate, and none can arrive much faster than the mean. Once a busy period has lasted half a slot, a chunk that arrives at over
4 times the period's mean rate now restarts it. The node still does not need to know the rate of its downlink. The change only shortens busy periods, so for the same arrivals
the backoff starts in a subset of the earlier cases.

| Virtual runs | Before the regression | With it | Now |
|---|---|---|---|
| The case, seeds 1 to 20: slots not proven, of 1,000 | 1 | 25 | 1 |
| The same with 2% loss | 9 | 134 | 9 |
| 256 runs with uplinks of 2 or 4 Mbit/s and downlinks of 8 Mbit/s to 1 Gbit/s: slots not proven | 420 | 570 | 416 |
| 192 runs with downlinks of 4 or 6 Mbit/s: slots not proven | 633 | 229 | 221 |
| The same: runs that fail | 85 | 33 | 30 |

The last three rows cover both modes, 10 and 16 validators, and no loss or 2%. All 30 failing runs have downlinks of 4 Mbit/s and loss.
Every cell of the earlier fix's table keeps its count of violations. Without the minimum of half a slot, one cell gained a violation and one lost one.

2,000 fuzz seeds from 160000000 pass and keep their `slots.csv`, as do 120046553, 130028725, 130060533, 130093063, 130098640, 110118329 and 110167139.

**Cost.** A downlink that is full of other traffic, with chunks below a quarter of it, may no longer count as saturated. A node that receives no burst for 3 slots
still cannot tell a slow peer from a slow downlink. No message or stored format changes.

**Tests.** `burst_of_over_four_times_the_mean_rate_restarts_the_busy_period` tests one node, and `blocks_are_proven_with_slow_uplinks_and_fast_downlinks` runs the case.
