# A backlog on a slow downlink never drained

**Found by.** An independent test of the core, by a model. Version 0.4.0 has it too.

**Symptom.** A validator with 8 Mbit/s, enough for six payloads a slot, served one burst of 20 downloads. It was then late in every slot until the run ended, and its
retrievals failed. With 3 of 10 validators at 6 Mbit/s, availability was violated without any burst or fault.

**Cause.** Once the downlink's queue exceeded gossip's request timeout, every request expired and was repeated. Under `segmented`, a node that could receive
9 MB a slot was sent 33 MB of chunks for each 2 MB payload, so every slot started with a full queue. Under `announced` it was sent 14 MB, partly because peers do not push
a chunk to its announcers, which concentrates the pushes on the slowest nodes.

**Fix.** A node [backs off](../../../docs/concepts/gossip.md#congested-downlinks) when a copy's worth of duplicates arrives half a slot after a payload's first chunk. Its requests then time out
after a slot. That alone left violations under `announced` in 5 of the 15 runs below, so there the node also asks its mesh to announce instead of push. No message format changes.

The table shows virtual runs of 150 slots with 2 MB payloads, seeds 1 to 3. Each cell has the runs with a violation, and the mean of the timely validators from slot 51.

| Slow validators | `segmented`, before | After | `announced`, before | After |
|---|---|---|---|---|
| 3 of 10 at 8 Mbit/s | 0; 10.0 | 0; 10.0 | 1; 8.6 | 0; 10.0 |
| 3 of 10 at 6 Mbit/s | 1; 8.8 | 0; 10.0 | 3; 7.0 | 0; 9.4 |
| The same, with 1 Gbit/s up | 1; 9.1 | 0; 10.0 | 1; 7.0 | 0; 9.4 |
| 3 of 10 at 4 Mbit/s | 3; 7.6 | 0; 9.7 | 3; 7.0 | 0; 8.5 |
| 21 of 30 at 8 Mbit/s, and 900 ms of delay in three slots | 2; 27.3 | 0; 30.0 | 0; 27.0 | 0; 29.9 |

The live case passes in both modes, in one run each.

**Where else.** The same cause stalled a run with 4 MB proofs, half of 16 validators at 10 Mbit/s down, and faults in its first 20 slots. It proved 17 of 110 slots, and now proves 105.
`whole` gossip is unchanged, because it models gossipsub's overload.

**Tests.** `backlog_drains_under_segmented_gossip` and `backlog_drains_under_announced_gossip` run the 6 Mbit/s case. `a_copy_of_late_duplicates_suspends_retries_for_three_slots`,
`congested_node_unsubscribes_from_announced_pushes` and `unsubscribed_peer_gets_only_announcements_for_one_slot` test one node.

**Cost.** During the backoff, a lost request or a false offer makes the node late for that payload. A peer could cause the backoff by sending late duplicates.
`standard` and `quickstart` keep their digests over 300 virtual slots.

**Regression.** The fuzzer (seeds 130060533 and 130093063) and an independent test of the fix, by a model, found that the backoff cost honest blocks and slots on idle downlinks.
A late release, a slow relay and a delay in one slot all deliver a copy of late duplicates. The backoff then also postponed the deferred first round of repair by a slot, although no request had failed.
Now the first evidence must be duplicates that the node requested, a second payload within 3 slots must confirm it, and rounds are postponed only after a request.
The test had 47 virtual scenarios in which the backoff cost slots, and each now proves as many as without a backoff.

The backoff starts later, which costs timeliness on links that are close to their capacity. No run of the table above has a violation. In the order of its rows, the means are now
10.0, 10.0, 9.9, 9.0 and 30.0 under `segmented`, and 10.0, 9.0, 8.9, 7.7 and 29.6 under `announced`. A long delay in two nearby slots can still start the backoff.
The tests are `late_duplicates_that_were_not_requested_start_no_backoff`, `late_duplicates_of_one_payload_start_no_backoff`, `backoff_does_not_postpone_the_deferred_first_round`,
and the fuzz cases `late-release-starts-backoff.toml` and `slow-relay-starts-backoff.toml`.
