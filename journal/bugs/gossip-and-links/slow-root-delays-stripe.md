# One slow validator made an honest block a no-op under `segmented` gossip

**Found by.** Fuzz seed 80156006.

**Symptom.** Block 11 was a no-op with `payload-late`. Three validators completed its payload at 8,482 ms, against a deadline of 8,280 ms.

**Cause.** The validator outside the delay bound was the root of a stripe. The repair took four hops of 1,200 ms: a query, an offer, a request and the chunk.

**Attempt (c7565e2, reverted).** In its second round of repair, a node that had some chunks and queried the publisher also requested from it the stripes that had neither a push
nor a download. The seed passed. In 303 random runs with loss, crashes or partitions, no-ops fell from 695 to 628, although 16 runs proved fewer blocks.

An independent test of that change, by a model, then showed a worse bug. Under a uniform `delay`, nodes requested stripes that were already on their way, and the duplicates seem to
have delayed the builder's proof. With 28 validators, builders on `home` links, 2 MB payloads, a delay of 90 ms and 300 kB proofs, 13 of 16 honest blocks became no-ops, against none before.
On the default links, duplicate bytes rose 3.7 times. A node cannot tell a slow root from a slow network without the offer.

**A second cause, fixed.** An independent test, by a model, showed that a crashed root has the same effect: 70 no-ops in 20 runs of 40 slots, with 6 validators and 115 ms a hop.
They lasted up to 14 slots after the crash. A node replaced its parent only at the payload's own deadline, and only by a peer that had served the stripe by then.
A repair that missed the deadline therefore missed it again in the next slot. A node now also subscribes when a late repair completes.
That leaves 11 no-ops, at most one a run, and 10 of them in the slot of the crash. The fuzz seed passes, and 2 of 200 other seeds of its case fail, against 14.

**Is the rest a bug?** Yes. In those runs Q validators, the proposer and the builder are honest and up, three hops fit the delay bound, and no block is a no-op without the crash.
No slot is empty because of it, and all five promises hold.

**Third fix.** The claim above, that a node cannot tell a slow root from a slow network, was wrong. Another stripe that has been pushed over at least as many hops shows that
the missing one is overdue. If that stripe has a single root, only the publisher can offer it, so the node requests it without waiting for the offer.

Each cell has the no-ops in 20 runs of 40 slots, and the duplicate megabytes. Unless a row says otherwise, a hop takes 115 ms more, the bound is 420 ms and payloads have 200 kB.

| Validators | Before | Only children of the root | Overdue stripes with one root (chosen) | All overdue stripes | All missing stripes |
|---|---|---|---|---|---|
| 6 on `lan`, 1 crashed | 12, 9 | 0, 6 | 0, 6 | 0, 6 | 0, 6 |
| 16 on `lan`, 5 crashed | 17, 90 | 17, 80 | 1, 161 | 1, 161 | 0, 413 |
| The same, with 99 ms and the default bound | 11, 81 | 6, 68 | 0, 140 | 0, 140 | 0, 276 |
| 40 on `global`, 8 crashed | 5, 266 | 5, 266 | 5, 266 | 4, 365 | 1, 622 |
| 40 on `global`, none crashed | 0, 99 | 0, 99 | 0, 99 | 0, 294 | 0, 856 |
| 28 with builders on `home` links, 2 MB, 90 ms and 300 kB proofs | 0, 3,158 | 0, 3,158 | 0, 3,158 | 0, 3,158 | 0, 10,063 |
| The same, 4 crashed | 5, 3,797 | 1, 3,759 | 2, 4,811 | 2, 4,811 | 1, 9,032 |

The last two columns multiply the duplicates of runs without any failure, which would distort every study of traffic under delay.
Our first version had no effect with 6 validators, because it counted builders, which are also children of the publisher, as roots.

**What remained.** With several regions or a single stripe, the first payload after a relay fails still needed the repair's four hops. Redundant pushes or a parity stripe could remove them, at a cost in every slot. We built neither.

A model that did not write this code checked whether the five no-ops of the fourth row are outside the delay bound, and so a limit. They are not. They are slot 10 of seeds 1, 3, 4, 11 and 17.
In each, 32 honest validators are up against a quorum of 27, and the slowest three hops take 400 ms of the 420. All 32 have the block and the proof by 578 ms, against a deadline of 780 ms.
The median payload arrives at 917 to 959 ms. Without the crash every slot is proven. The promises hold and the reason is true, so this is a loss of progress and no wrong answer.

**Fourth fix.** A node measures the time of a hop from the previous payload. If the repair's four hops would miss the deadline after its timeout, and would meet it from the block's arrival,
the node sends its queries at once. It still requests a stripe only after an offer. A builder whose uplink could not send 16 copies in one hop is spared, as the reverted attempt suggests.

Each cell has the no-ops and the total megabytes of 20 runs, with the settings of the first table.

| Validators | Before | After |
|---|---|---|
| 40 on `global`, 8 crashed | 5, 7,108 | 0, 8,298 |
| 40 on `global`, none crashed | 0, 8,317 | 0, 10,191 |
| 16 on `lan`, 5 crashed | 1, 2,996 | 0, 3,700 |
| 6 on `lan`, 1 crashed | 0, 1,897 | 0, 2,043 |

The cost is up to 24% more traffic, on a network whose hops are in that band. Three variants failed. Taking half the block's delay as a hop left one no-op, because some nodes get the block directly.
Taking all of it sent queries on networks that had time to spare. Holding the requests until the timeout left one no-op too.

**Fifth fix, for slow builders, which leaves the bug open.** A builder with a slow uplink sends each stripe to one root, which passes it to the other regions. In a traced no-op that root had crashed, so no relay could offer the stripe.
If the block's delay shows that a repair would miss the deadline, such a builder now also sends each stripe to the root of the next largest region. The other nodes send their early queries to the relays, and still spare the builder.

Each cell has the no-ops in 20 runs of 14 slots, and the mean megabytes of a run. The builders have `home` links, and 8 of 40 validators crash in slot 10. Without the crash, no block is a no-op.

| Delay and payload | Before | Only direct requests | Only the second root | Only early queries | Both (chosen) | All three |
|---|---|---|---|---|---|---|
| 115 ms, 200 kB | 9, 220 | 8, 257 | 4, 191 | 9, 220 | 4, 191 | 2, 231 |
| 115 ms, 600 kB | 26, 490 | 21, 656 | 16, 442 | 16, 575 | 10, 513 | 5, 642 |
| 90 ms, 2 MB | 13, 1,431 | 12, 1,672 | 13, 1,431 | 7, 1,569 | 7, 1,569 | 7, 1,847 |

Direct requests ask two relays for each missing stripe without an offer, just over two hops before the deadline. They added up to 46% to the traffic of runs without a crash, and did not close the gap, so we did not keep them.
The chosen fix changes that traffic by -14% to +21%, and only with such builders and hops. Over all six combinations of 90 and 115 ms with 200 kB, 600 kB and 2 MB, the no-ops fell from 75 to 34.

The largest region still needed the repair's four hops after the second root had the stripe.

**Sixth fix.** A node cannot tell a failed relay from a slow one by its missing chunks, but it can by a missing response. With its early queries it now probes its ancestors and the second root of each stripe.
After a round trip it requests each stripe with a broken path, without an offer, from the relay above the break, the second root or the builder. That left 1 no-op of 10 at 600 kB, and 6 of 11 at 2 MB and 115 ms.
In the traced one, both roots of two stripes had crashed, and the builder could not serve 30 validators in time. A builder that sends to second roots therefore probes its roots too, a hop earlier, and pushes to the children of a silent one.
It also decides on second roots by the longest timeout of the repair, which had left them out at 2 MB and 90 ms.

Each cell has the no-ops of all runs, and the mean megabytes of a run, in the setting of the fifth fix. The variants were chosen with seeds 1 to 20.

| Builders, delay and payload | Seeds | Before | After |
|---|---|---|---|
| `home`, 115 ms, 200 kB | 21 to 60 | 11, 187 | 0, 195 |
| `home`, 115 ms, 600 kB | 21 to 60 | 23, 502 | 0, 523 |
| `home`, 90 ms, 2 MB | 21 to 60 | 25, 1,523 | 0, 1,414 |
| `home`, 115 ms, 2 MB | 21 to 60 | 28, 1,555 | 5, 1,589 |
| `home`, 125 ms, 600 kB | 1 to 20 | 12, 527 | 0, 587 |
| `home`, 90 ms, 2 MB | 1 to 20 | 8, 1,566 | 1, 1,451 |
| `home`, 60 ms, 2 MB | 1 to 20 | 4, 1,345 | 3, 1,346 |
| Default, 115 ms, 600 kB | 1 to 40 | 3, 473 | 0, 470 |
| Default, 115 ms, 2 MB | 1 to 40 | 3, 1,529 | 0, 1,522 |
| `home`, 100 ms, 600 kB, 60 of 300 validators crashed | 1 to 6 | 7, 3,236 | 0, 3,149 |
| `home`, 115 ms, 600 kB, none crashed | 1 to 20 | 0, 541 | 0, 570 |

The traffic changes by -10% to +11%, and only where hops are that slow. Pushing only to the children that forward saved up to 3% of it, and left 3 no-ops at 125 ms.

**Open.** Payloads of 2 MB from a builder on a `home` link can still be late. We did not trace the no-ops that remain. A repair has little time for them. If both roots of every stripe fail, the builder learns that 3 hops into the slot at the earliest.
At 115 ms, that leaves 435 ms until the deadline. Direct copies for a quorum would take its uplink 864 ms, and the tree below a root has up to three more hops, which take 345 ms before any latency or transfer.
Copies for more roots in every slot would make that rarer, at a multiple of the builder's traffic. A relay that responds to probes and does not forward still needs the whole repair.
`failed_roots_make_no_large_block_a_noop` is expected to fail.

**Tests.** The original case is `late-repair-finds-no-parent`. `slow_root_of_a_stripe_makes_no_honest_block_a_noop` has seed 161 of it, and `failed_sole_root_makes_no_block_a_noop` has the first two rows.
`failed_relays_of_several_regions_make_no_block_a_noop` has the fourth, and failed before the fourth fix.
`failed_roots_of_a_slow_builder_make_no_block_a_noop` was an expected failure until the sixth.
The original case no longer needs the second fix, and since the fourth, neither does `late-repair-of-sole-stripe`. Its twin `late-repair-after-slow-hops` catches the mutant `late-subscription`.
