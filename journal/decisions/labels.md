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
