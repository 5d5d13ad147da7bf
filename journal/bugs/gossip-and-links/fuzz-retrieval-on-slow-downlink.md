# Retries and pushes starved the retrievals on a slow downlink

**Found by.** The fuzzer, in [seed 7501](../tests/fuzz-downlink-below-one-payload.md) and in 4 of about 31,000 later seeds.

**Symptom.** Under a `bandwidth` fault, a node that could reach enough holders returned no payload within 8 slots.

**Causes.** The traces of the five seeds show three.

| Seeds | Cause |
|---|---|
| 7501, 61021216 | Gossip, rebuilds and repair each retried by their own timers. The node was sent 12 to 35 times what its link carries, and the responses waited in the senders' connections for up to 12 slots. |
| 61001188, 61027489 | A shard of a 2 MB payload takes such a link two or three slots. The link drops a message of over one slot if any other message arrives meanwhile, so the link was idle and no shard ever arrived. |
| 61019978 | Under `whole`, the pushes alone filled the link. |

**Fix.** [The manual](../../../docs/concepts/gossip.md#congested-downlinks) has the rules. `FlowControl` measures the downlink, and keeps one budget for all requested data that has not arrived.
A client's overdue retrieval requests small parts at the highest priority, in one window. If that does not suffice, the node withholds its other requests and asks its peers to pause.

Each cell has the runs that violate availability and the mean megabytes of a run, before and after. The case is that of seed 7501: 7 validators, 200 kB payloads, and three downlinks that carry 300 kB a slot for 35 slots.
The seeds are 1 to 10.

| Case | `segmented` | `announced` | `whole` |
|---|---|---|---|
| As described | 10 to 0; 855 to 240 | 10 to 0; 696 to 416 | 10 to 0; 598 to 478 |
| With `sampling` | 10 to 0; 426 to 277 | 10 to 0; 400 to 294 | 8 to 0; 375 to 257 |
| 12 slow validators of 40 | 0 to 0; 1,568 to 812 | 0 to 0; 1,641 to 1,521 | 2 to 0; 2,743 to 2,641 |
| Seven nodes, with slow uplinks too | 9 to 0; 538 to 292 | 2 to 0; 378 to 330 | 3 to 0; 378 to 373 |
| Four payloads of 2 MB | 10 to 2; 1,603 to 403 | 10 to 2; 1,479 to 629 | 10 to 10; 906 to 617 |
| Every payload has 1 MB | 10 to 7; 4,579 to 1,014 | 10 to 7; 3,882 to 1,647 | 10 to 10; 2,282 to 1,996 |

In the last row, the failed retrievals fell from 215 to 22 under `segmented`, and from 216 to 22 under `announced`.

**Attempts on the way.**

- Under `whole`, a window of 32 KiB made the fourth row worse than before, with 10 runs against 3. Parts wait behind chunks there, so the window was always 256 KiB until the second fix, and the reservation started at once.
- With the budget, the chain proved 92% of its blocks instead of 16% in `builder_regains_its_state_over_a_downlink_that_is_slower_than_every_uplink`, and the builder never finished the longer replay.
  A recovering builder now requests no chunks on a saturated link. It catches up in 60 to 132 slots, against 242 to 584 in version 0.6.0 (8 seeds).
- The budget first withheld IWANTs too. `whole` models the overload of gossipsub, so now only a reservation does, and unpaced `whole` has no flow control.

**What no protocol can do.** A link of 200 kbit/s carries 300 kB in a slot of 12 s, and 2.4 MB in 8 slots. No node can return a larger payload, or two of 2 MB that are requested together.
The failure that we traced in the last two rows under `segmented` was of the second kind: parts filled over 90% of the link throughout. The checker still reports these as violations.
If the link could not carry the payload even alone, the violation says so with both sizes (`violation_says_whether_the_downlink_could_not_carry_the_payload_alone`).
It also does [for several payloads together](../verdicts/violation-omits-concurrent-retrievals.md).

**The second fix, for `whole`.** A downlink that carried about one payload a slot or less still failed retrievals. Pausing the builders' shards too, renewing every pause in each slot, and pausing
newly grafted peers did not suffice. Peers write many slots of chunks to their connections before a pause reaches them. Parts shared those connections,
so they timed out behind chunks and whole shards, and their repetitions and the duplicate shards filled the link. Bounding each connection's backlog to a slot helped little.

Parts, their requests and the pauses are no gossipsub messages, so they now have their own connection and overtake chunks under `whole` too (`Priority::Retrieval`). They still use the bandwidth of both links.
All three modes now have the same rules for retrievals, and [the exemptions for `whole`](protocol-whole-retrieval-regresses.md) are gone. Unpaced `whole` sends [parts](unpaced-whole-pushes-starve-retrieval.md), but no pauses.

Each cell has the runs under `whole` that violate availability. The first five rows have the three downlinks of the table above.

| Case | Before | Bounded connections (not kept) | With the priority |
|---|---|---|---|
| 400 kB payloads | 5 of 10 | 7 | 0 |
| 600 kB | 10 of 10 | 8 | 0 |
| 600 kB, `cubic` | 10 of 10 | 9 | 0 |
| 600 kB, `sampling` | 10 of 10 | 10 | 0 |
| 1 MB | 10 of 10 | 10 | 2 |
| 600 kB, 12 slow validators of 40 | 4 of 5 | 2 | 0 |
| 2 MB, all 7 validators at 500 kbit/s | 8 of 8 | 7 | 0 |
| 2 MB, all 7 at 700 kbit/s | 7 of 8 | 3 | 0 |
| 2 MB, two of 7 at 700 kbit/s | 8 of 8 | 5 | 0 |

With 1 MB, the failed retrievals fell from 116 to 2, against 9 under `segmented`. Two such payloads take the link 7 slots. Traffic rose by up to 8%.
The rows of `whole` runs with an overdue retrieval change. `payloads_stay_available_on_a_downlink_below_the_payload_rate_under_whole_gossip` was an expected failure, and now also covers `cubic` and `sampling`.

**Cost.** There are three new messages, and the recording has a new entry for the capacity of a downlink. The rows of runs with a saturated downlink or an overdue retrieval change. A node that reserves its downlink misses votes or bids.
`standard` keeps its digest over 300 virtual slots, and `quickstart` keeps its own.
Every message passes the flow control. Those 300 slots took a median of 10.3 CPU seconds instead of 9.4, in five pairs of runs of a development build on a loaded machine. No release build was measured.

**Tests.** The five cases failed before: `retrieval_succeeds_under_the_lowest_drawn_bandwidth`, and the regression cases `shard-exceeds-link-queue`, `retrieval-needs-most-of-downlink`, `whole-pushes-starve-retrieval`
and `retries-outlast-large-payloads`. `slow_downlinks.rs` has each gossip mode. The tests of `flow_control` and `overdue_retrievals` cover the new code, so they could not run without it.

Three tests changed. Those that drop shards or their requests now drop parts too, with the same assertions. `run_continues_until_a_long_sync_has_ended_or_has_stopped` needs a recovery of over 8 slots.
Its recovery fell from 9 slots to 8, so its downlink now has 300 kbit/s instead of 500.

**The third fix.** The oldest retrieval kept the window even if it could no longer finish, so the next ones timed out too. A retrieval that cannot finish at the
measured rate, behind those that can, now gets only the window that they leave. If a second client requests it, it takes the position of that client's deadline.

| Payloads, seeds 1 to 40 | Violations before | After | Traffic |
|---|---|---|---|
| 1 MB | 48 | 35 | Unchanged |
| Uniform, 100 kB to 4 MB | 368 | 290 | 0.4% more |

Allowing for a link that is 10% faster than measured left 37 in the first row. `retrieval_that_exceeds_the_downlink_makes_no_later_one_fail` fails without the fix.

**The rest cannot be fixed.** The link carries 300 kB a slot. Headers take 15 kB of that, and blocks and certificates 5 kB. If requests for B bytes that the node lacks arrive within T slots,
one of them must fail unless B is at most 280 kB x (T + 8). In seed 1, builder 0 is asked for three payloads of 1 MB within 2 slots, and its link carries 2.8 MB.
`retrieval_fails_only_if_the_requested_payloads_exceed_the_downlink` records every request of seeds 1 to 10, and asserts this inequality for each failure.
Only a node that stored whole payloads instead of its shard could do better. A node does not know its rate in advance, so a retrieval that needs nearly all of the
link can still fail, and delay the next one until that is evident.

`payloads_stay_available_on_a_downlink_that_could_carry_each_alone` has the same ten runs, and remains an expected failure, because the checker reports each of these as a violation.
