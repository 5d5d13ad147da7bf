# A backlog of pushed chunks did not start the backoff

**Found by.** An independent test of recent fixes, by a model. Version 0.4.0 has it too.

**Symptom.** With `announced` gossip, 2 MB payloads and 6 of 10 validators at 4 Mbit/s, a run without any fault violated availability in 20 of 20 seeds.
Under `segmented`, one seed did.

**Cause.** After [its regression](slow-downlink-collapse.md), the backoff took only requested duplicates as its first evidence, but pushes alone can sustain a backlog.

**Fix.** A downlink with a backlog is never idle, whereas a late release or a slow relay leaves gaps. Any duplicate now [starts the backoff](../../../docs/concepts/gossip.md#congested-downlinks)
if chunks have been arriving continuously for 3 slots. The backlog recurs when the backoff ends, so one slot suffices for the next 32. The earlier rule stays.

The second column counts the 20 `announced` runs above that have a violation. The third counts fuzz seeds from 140000000 whose digest changed.

| Rule tried | Violations | Changed digests |
|---|---|---|
| Count every late duplicate, and require two payloads | 4 | Not measured |
| Count every late duplicate, and require one payload, as before the regression's fix | 0 | Not measured |
| Count every late duplicate after a busy period of 2 slots | 6 | Not measured |
| Back off after 1 slot with gaps of at most 1/4 slot and a copy of duplicates | 0 | 16 of 1,500 |
| The same with 64 chunks instead of the copy | 0 | 11 of those 16 |
| 3 slots with gaps of 1/4, and 1 slot on recurrence | 0 | 6 of 10,000 |
| 2 slots with gaps of 1/12, and 1 slot with gaps of 1/4 on recurrence | 2 | 0 of those 6 |
| **3 slots with gaps of 1/6, and 1 slot with gaps of 1/4 on recurrence** | 0 | 0 of 10,000 |

The thresholds were chosen on those seeds. 4,000 new seeds from 150000000 also pass and keep their digests, as do 120046553, 130028725, 130060533, 130093063, 130098640, 110118329 and 110167139.
With the more sensitive rule of the sixth row, 37 runs of 20 to 60 slots from the built-in scenarios and the studies kept their digests.

The next table shows virtual runs of 10 validators and 150 slots, seeds 1 to 20. Each cell has the runs with a violation, and the mean of the proven slots.

| Slow validators | `announced`, before | After | `segmented`, before | After |
|---|---|---|---|---|
| 6 at 6 Mbit/s | 3; 150.0 | 0; 150.0 | 0; 150.0 | 0; 150.0 |
| 6 at 5 Mbit/s | 5; 148.8 | 0; 149.7 | 0; 150.0 | 0; 150.0 |
| 3 at 4 Mbit/s | 3; 150.0 | 0; 150.0 | 5; 150.0 | 0; 150.0 |
| 6 at 4 Mbit/s | 20; 91.8 | 0; 149.1 | 1; 149.9 | 1; 149.9 |
| The same, with 1 Gbit/s up | 11; 125.7 | 0; 148.9 | 15; 114.5 | 3; 146.5 |
| 8 at 4 Mbit/s | 19; 23.8 | 0; 139.4 | 4; 143.5 | 1; 149.6 |
| 6 at 3 Mbit/s | 20; 24.6 | 18; 136.1 | 19; 80.5 | 13; 115.5 |

**Still open.** The violations in the "After" columns remain. With 6 validators at 4 Mbit/s under `segmented`, seed 10 now passes and seed 20 fails.
A link of 3 Mbit/s carries 2.25 payloads a slot. Each rule that was measured on these two cases left violations in both, including the backoff as it was before the regression's fix.
The violations that were read name overloaded links that dropped messages, and were not traced further.

**Cost.** A peer can start the backoff on purpose with six duplicates a slot for 3 slots. No message or stored format changes.

**Tests.** `busy_period_of_three_slots_starts_backoff` and `busy_period_of_one_slot_starts_backoff_within_32_slots_of_saturation` test one node, and
`backlog_of_announced_pushes_keeps_payloads_available` runs the case. `payloads_stay_available_on_links_near_the_payload_rate` and
`payloads_stay_available_with_a_slow_majority_under_segmented_gossip` are expected to fail.

The helper `receive_duplicates` had stopped sending duplicates that were not requested, so its tests no longer showed that those confirm a backlog. It sends them again, and
`first_evidence_of_a_backlog_is_a_copy_of_late_responses` tests the thresholds of the first payload.

**Closed** by [the scheduler of shard requests](../../decisions/shard-scheduler.md). The tests now pass.
