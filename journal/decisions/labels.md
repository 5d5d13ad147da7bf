# Labels that agree with their own figures

## Problem

New inputs gave 0.3.0 verdicts and labels that their own rows refuted. [verdicts.md](verdicts.md) had fixed five such cases one at a
time, and nothing looked for the next.

| Case | 0.3.0 | Now |
|---|---|---|
| 30 of 101 validators lie in slots 2-4, 30 others in 30-32, and slot 15 has a split view | Exit 1, "no honest validator was timely" | Exit 0, `proven` and `split-view` |
| No fault, link queues of 5 ms | Exit 0, with 13 of 15 retrievals failed | Exit 1, naming the overload |
| Every builder omits the proof for 21 slots | 20 `block-late`, with the block everywhere by 175 ms | 21 `outcome-rejected` |
| A proposer signs two blocks | More payload arrivals than validators | Those of the row's block |
| All builders lose their disks | 0 slots to catch up, and a stall for `no-block` | The slots until they have the state, and `builders-without-state` |
| A third is cut off for 20 slots | A maximum time to save that leaves that third out | Over 20 slots |

## When a validator is Byzantine

| Option | Verdict |
|---|---|
| For the whole run (0.3.0) | False violations. It also checked only 2,115 of the first case's 4,935 records. |
| From its first fault on | It fixes that case, but not the same one with the second fault in slots 5-8. |
| During the slots of its fault | An equivocator's vote sets no lock. Two groups in consecutive slots can therefore break the quorum argument, and the model would not be reported as exceeded. |
| Until a later block has a vote certificate (chosen) | It is the rule for a lost disk. A frozen view needs less: no fault in its own slot. |

A fault follows the validator's clock and not true time. The schedule is therefore read at the slots that an injected offset shows.
`clock_skew` can start a fault just before its slot, so a self-contradiction of a validator that has any fault waits one frame before
it is a violation. Counting the previous slot as faulty was simpler, but it would date every excess one slot early.

The same mistake had a lenient form. A row is checked three slots after its save, and a disk lost in those slots excused a dropped
proof. The faulty set is now taken at the save.

## Overload

A holder whose link had dropped any message counted as unreachable, so shorter queues turned a failing run into a passing one. Making
such failures `incomplete` would still have let a queue limit change the verdict. They are violations, and the message counts the nodes
that dropped messages. The overloaded fixture of 0.2.0 now fails `check` for the retrieval that did fail in it.

## The wrong labels had separate roots

| Label | Root |
|---|---|
| `block-late` | The voter reported its refusals at the observation deadline, and in the same input refused the block again for its age. The checker added both, and the tie went to the later. The voter no longer does that, and the checker counts a validator's first refusal only, which also corrects old evidence. |
| 200 arrivals of 100 | Histograms were keyed by slot. They are now keyed by item, and carry the validators. |
| 0 slots to catch up | Only records counted. Builders now report when they lack the execution state. An event for the end of recovery alone was rejected, because builders in old evidence would never recover. |
| A low maximum time to save | The row was final after three slots. |

| Option for late saves | Verdict |
|---|---|
| Leave unknown percentiles empty | True, but empty in exactly the slots that a study of partitions is about |
| Write the table again at the end | A killed run keeps wrong rows, and the table is no longer append-only |
| Hold the row without a limit | One paused node holds the whole table |
| Hold it for at most 256 slots, then leave unknown percentiles empty (chosen) | The checks still run after three slots, and the live page gets the held rows from the checker |

## The property

`crates/verify/fuzz/src/consistency.rs` reads only rows and the summary, and matches exhaustively, so a new reason does not compile without
its condition. Writing the conditions showed cases that had borrowed a reason. A block that nobody viewed was `payload-late`, Q prevotes
were `no-quorum`, and a paused proposer was `proposer-down` beside `proposer_down = false`. A block that only a false observation named
counted as proposed.

After those fixes, 96 of the first 6,000 seeds still failed.

| Failure | Cause |
|---|---|
| `clocks-ahead` without a clock fault | `clock_skew` let a third sign for the next slot a millisecond early. |
| `no-block` beside proposed blocks | The proposers' clocks were behind. That is now `clocks-behind`. |
| `proposers-down` beside `proposer_down = false` | Under `skip-absent` the saved chain decides who proposed. A stall's cause is now revised once the chain covers it. |
| `split-view` with every proof on time | The block had arrived while some clocks were ahead. That is now `views-missing`. |
| `split-view` with everything on time (seed 9748) | After a clock step back, the payload had left the cache before the deadline. That is now `payload-evicted`. |
| `bids-refused` beside a proposed block | The condition was wrong: the documented cause includes a bid without evidence. |

The conditions are necessary ones. The rows cannot tell `shard-missing` from `below-lock`, for example, so the property only ties each
of those to its `loss_cause` and its prevotes.

## The exact definitions of the columns in 0.6.0

An empty cell (null in Parquet) means that the value does not exist or was not measured. Times are in milliseconds from
the start of the slot unless stated otherwise. Percentiles are nearest-rank over nodes, rounded up to 1/2400 of a slot
(0.5 ms), and by at most 1% beyond 3.4 slots. Arrival times are on the receiver's clock, because those decide views;
other times are true times. A payload that arrives in a later slot than a view that lacked it has its true time, if a clock
step back would make it appear on time. A node that restarted after a slot adds no time to save to it, and no arrival unless its
clock is still in that slot. A Byzantine validator adds no time to save in a slot before `saved_in_slot`.

A row describes one block: the saved one, or in an empty slot the one with the most prevotes. A validator counts once for that
block, its payload and its proof. Arrivals more than three slots after the slot's first save are only in the histograms of
`summary.json`. The row then waits up to 256 further slots for running nodes that have not saved the slot. If some still have not, or
the run ends first, each time to save that depends on them is empty.

A running or paused honest validator that reported no arrival of a published block, payload or proof ranks last in every percentile. A percentile
that falls among such validators is empty. `payload_delay_ms` and `proof_delay_ms` of a released item are then lower limits. They end with the last reported
arrival or the end of the slot, whichever is later, and for a sampled payload at the deadline, which a fast clock reaches early. A lower limit within the delay bound is left empty.

The proof of a certified block also counts as published if its prover was still running at the deadline, even if the next block then cancels it.
The arrivals of a cancelled proof are missing, and its `proof_release_ms` and `proof_delay_ms` are empty, because it has no release from which to measure.
A withheld item counts once the builder has sent it to anyone. If its `release_at` is at the deadline or later, it counts even if the row is final, the run
has ended or the builder has stopped by then. An item with neither `release_at` nor `recipients` adds no missing arrival.
A validator whose clock is behind can commit the next block before its deadline. It then freezes no view, and the arrivals that a view reports are
neither measured nor missing.

| Column | Meaning |
|---|---|
| `proposer` | The validator that signed the saved block, or that should have on the saved chain. For an empty slot under S3, the first candidate that was up when the previous slot began. |
| `payload_delay_ms`, `proof_delay_ms` | From the first honest holder to the p99 arrival. That holder is the builder, or the first validator if a fault makes the builder hold the item back. A withheld payload has no such delay under `sampling`. Both exclude `clock_skew` and a `clock-offset`, and include a receiver's `pause`. All four delays exclude the host's p99 added delay. |
| `evidence_delay_ms` | From the previous slot's observation deadline on the proposer's clock, or from a later request for the observations, until this slot's proposer had evidence. If that clock is ahead, the delay starts no earlier than the deadline of Q validators' clocks. It is empty if no node needed any. |
| `time_to_save_p50_ms`, `time_to_save_p99_ms`, `time_to_save_max_ms` | From the start of the *following* slot until a node reports the block. It is 0 if clocks that are ahead save the block before then. |

Reasons come from what the nodes reported. A withheld proof and a builder that vanished after its payload therefore
look alike. An item is also late if it misses an earlier deadline of the voting rule.

| Outcome | Reason | Meaning |
|---|---|---|
| `proven` | `timely` | At least Q validators were timely. |
| `proven`, `noop` | `split-view`, `payload-late` | Some validators were timely, but fewer than Q (for a no-op: fewer than Q non-faulty ones), so the successor decided. The others lacked mainly the proof, or the payload. |
| `proven`, `noop` | `views-missing` | Too few views counted, mainly because validators were down, paused or without the block at the deadline, or because timely ones were faulty or crashed before they reported their views. |
| `proven`, `noop` | `payload-evicted` | The payload and the proof were on time, but too many validators had dropped the payload again when they froze their views, as a `clock-offset` can cause. |
| `proven`, `noop` | `views-early` | The payload and the proof were on time, but too many validators had frozen their views before the payload arrived, on clocks that were ahead and then stepped back. |
| `proven`, `noop` | `rule-refused` | The payload and the proof were on time, but another condition of the voting rule made the views `late`. |
| `proven` | `late-proof-accepted` | No validator that was honest in that slot was timely. |
| `noop` | `timely-proof-dropped` | Q non-faulty validators were timely. |
| `noop` | `data-uncertain` | The next proposer had evidence for both outcomes, and could not tell that a quorum would have the proof and its shards by the prevote deadline (A2). A payload that was late for too many validators stays `payload-late`. |
| `noop` | `shards-withheld` | A `withhold-shards` builder released too few shards for a rebuild. |
| `noop` | `payload-missing`, `payload-late` | Nobody was timely, and the payload was on time at no more validators than the proof. It reached none, or some. |
| `noop` | `proof-late`, `proof-invalid`, `proof-missing` | Nobody was timely for lack of a proof: it was sent or still being computed, only an invalid one came, or the builder sent none. |
| `empty` | `proposer-down`, `no-block` | Nothing was proposed, with the proposer down or up. |
| `empty` | `outcome-rejected`, `shard-missing`, `parent-proof-missing`, `below-lock`, `block-late`, `validators-recovering` | Refusals kept the block from a prevote quorum. The most frequent was V2, V3, V6, the lock, the prevote deadline or R1. A block that reached Q validators by the prevote deadline is never `block-late`. |
| `empty` | `validators-behind` | The same, but most had the block by the prevote deadline and could not act on it by then, for example for lack of its parent. |
| `empty` | `no-quorum` | Fewer than Q validators prevoted or refused the block, as in a partition. |
| `empty` | `prevotes-late` | Q validators prevoted, but the proposer formed no certificate. |
| `empty` | `orphaned` | The block was certified, but the chain continued without it. |

Every empty slot has a `loss_cause`.

| Step | Cause | Meaning |
|---|---|---|
| Proposal | `proposer-down`, `proposer-paused` | The proposer was down or recovering during the slot, or paused. |
| | `no-bid` | No bid reached it by the prevote deadline. |
| | `bids-refused` | It had bids, and A2, A3 or A10 let it take none, or none that had evidence. |
| | `clocks-differ` | A `clock-offset` fault made clocks skip the slot, or made the proposer's clock show it at another time than those of all builders or of too many validators. It replaces `no-bid`, `bids-refused` and `block-late`. |
| | `competing-blocks` | Several blocks were signed for the slot. |
| Prevotes | `validators-down` | Too many validators were down, paused or recovering. |
| | `block-late` | The block reached too few by the prevote deadline. |
| | `validators-behind` | They had the block by then, and could not act on it. |
| | `below-lock` | They were locked above its parent, or had prevoted in a later slot. |
| | `evidence-late`, `no-evidence` | They refused the parent's outcome. The proposer had evidence only after it had proposed, or never, as under a voting rule without evidence. |
| | `bid-late` | The same, but it had evidence in time, and no bid for that outcome. |
| | `parent-shard-late`, `parent-proof-late` | They lacked their shard of the parent (V3), or its large proof (V6). |
| Certificate | `prevotes-late` | Q validators prevoted, and the proposer did not get their prevotes in time. |
| | `certificate-late` | The block was certified, and the next proposer did not build on it. |

| Field | Meaning |
|---|---|
| `lost_payload_count` | Proven payloads that the remaining shards could not rebuild at some time before their expiry, even if a copy in memory restored them later. Damage that no read or scrub finds before the expiry is not counted. |
| `disturbed_from_slot` | The first slot of a failure that could not be replayed, or null. It is earlier if the rows of earlier slots still waited for the saves of a paused or slow node. |
| `noop_run_lengths` | `length` and `count` of runs of no-op blocks. An empty slot does not end a run. A marked slot adds nothing to one, and ends it if it is proven. |
| `recovery_slots` | Percentiles of the slots from a restart until the node had `caught_up`, and until a validator was `signing`. A node has caught up when it has every saved record and, if it is a builder, the execution state. `unfinished_count` counts the restarts after which a node restarted again, or the run ended, before that. `delayed_signing` lists each restart slot after which a validator needed more than three slots to sign, with the longest such time. |
