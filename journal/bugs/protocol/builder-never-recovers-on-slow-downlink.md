# A builder with a slow downlink never regained its state

**Found by.** An independent test, by a model.

**Symptom.** Every link had 1 Gbit/s up and 3 Mbit/s down. A builder that crashed once had no execution state 1,947 slots later. With uplinks of 3 Mbit/s it recovered in 4 to 9 slots.

**Cause.** Only the sources' uplinks paced a recovery. The downlink carried 150 kB a slot, and its queue held as much. The four pages of one window had 266 kB.
The replay ran beside them, and its timeouts assumed the uplink's rate, so it added up to 1.2 MB of repeated shards a slot.

Each row adds one change. The cells are the slots to catch up, on six seeds of 600 slots.

| Change | 8 Mbit/s | 5 Mbit/s | 3 Mbit/s |
|---|---|---|---|
| None | 14 to 16 | 37 to 310 | Never |
| Timeouts use [the downlink's rate](../verdicts/deep-queue-sync-false-violation.md) | Not measured | Not measured | One of four seeds recovers within 400 slots. |
| A slow downlink gets one page at a time, and the replay waits while pages arrive | 5 to 6 | Never, on five seeds | 48 to 81 |
| No second download starts while the replay keeps up | 5 to 6 | 13 to 14 | 40 to 81 |

The third row was a new bug. Each finished download was followed by another at once, so the replay never ran.

At 2 Mbit/s the recovery takes 242 to 594 slots, and did not end within 600 before. That network is overloaded, and about 40% of its blocks are no-ops.

**Test.** `builder_regains_its_state_over_a_downlink_that_is_slower_than_every_uplink`.
