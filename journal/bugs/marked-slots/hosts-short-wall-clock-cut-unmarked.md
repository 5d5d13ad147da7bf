# On the wall clock, a cut of under a second marked no slot

This entry covers cuts of 200 ms or more. [Shorter ones](lost-datagram-unmarked.md) have their own fix.

**Found by.** A review of the failover code, by a model.

**Symptom.** A link that was silent for 900 ms was not recorded as cut, although that is most of a standard slot.

**Cause.** Heartbeats came every 250 ms, and a link counted as cut after a second.

**Fix.** On the wall clock they come every 50 ms, and a link is cut after 200 ms. A cut of up to a second is recorded as `message-loss`, which marks slots
and excuses no failed retrieval.

**Measurement.** Four hosts ran in network namespaces on a machine with a load average above 100. One was taken off the bridge nine times in 75 slots.
No other slot was marked, and no cut changed an outcome.

| Length of the cut | Marked before | Marked now |
|---|---|---|
| 600 ms | 2 of 2 | 2 of 2 |
| 400 ms | 0 of 2 | 2 of 2 |
| 260 ms | 0 of 2 | 2 of 2 |
| 110 ms | 0 of 3 | 1 of 3 |

**A failed attempt.** Heartbeats every 20 ms, with a cut after 80 ms, found a cut of 100 ms. We then ran five healthy hosts on one machine, and counted the marked slots.

| Conditions | Cut after 200 ms | Cut after 80 ms |
|---|---|---|
| Three runs of each, at a load average of about 40 on 32 cores | 0 of 300 | 0 of 300 |
| Two runs of each, all on 4 cores beside 24 busy loops | 0 of 120 | 0 of 120, with 22% more CPU time |
| `network.transport = "host"`, 500 kB payloads, one shared link of 100 Mbit/s with a queue of 100 ms | 0 of 10 | 0 of 10 |
| The same at 50 Mbit/s | 0 of 10 | 10 of 10 |

Every slot was proven. A payload that fills a link's queue delays a heartbeat by as much as a cut of 100 ms does, so the attempt invalidates healthy runs on
slow real links. We undid it.

**Tests.** `cut_that_is_shorter_than_a_second_marks_its_slot` failed before. `only_a_cut_of_over_a_second_makes_a_host_unreachable` has the limits.
`cut_counts_from_the_last_heartbeat_and_the_report_waits_until_it_is_certain` required that a second of silence is no cut, and now requires that of 200 ms.

**Cost.** Each pair of hosts exchanges 20 small messages a second in each direction instead of 4. An agent that gets no core for about 150 ms marks slots.
