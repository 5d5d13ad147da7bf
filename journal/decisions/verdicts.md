# Verdicts that follow what happened

## Problem

Independent checks of 0.2.0 found runs that printed "all five promises hold" and should not have. Each had the same root: the
checker used the fault model to decide what to look at.

| Case | 0.2.0 | Now |
|---|---|---|
| 100 validators all lose their disks in slot 30 | Exit 0 | Exit 1, 28 payloads lost, exceeded in slot 31 |
| Three thirds lose their disks 15 slots apart, with the repair of 0.2.0 | Exit 0 | Exit 1, 660 payloads lost, exceeded in slot 1016 |
| A proof is first published 150 ms late, and 334 clocks are 200 ms behind | Exit 0 | Exit 1, naming validators 0-333 |
| Retrievals fail, and one clock is off by 1 ms | Exit 0 | Exit 1 |
| A quorum's clocks are 4 h ahead for 20 slots | A stall of 2 slots | A stall of 281 slots, `clocks-ahead` |

## Lost payloads

The holders at the end of a run say too little. A lost payload may expire before the end, or return from a builder's memory. The
thirds case has 652 payloads missing at the end and 660 that were below W at some time.

| Option | Cost | Verdict |
|---|---|---|
| Read every disk after every slot with a loss | 50 million shard reads at the end of a standard run (computed) | Too slow beside live nodes |
| Follow `ShardRepaired` events | No reads | It trusts the code under test, and misses what `corrupt` destroys |
| A holder bitmap for each payload, reduced by each loss | 6 MB, few reads | It still needs reads to tell when a disk is repaired |
| A holder count for each payload, and a cursor for each lost disk (chosen) | 4 bytes a slot; each lost disk is read once | |

The count at the save, minus the unrepaired validators, is a lower bound on the holders. Only a payload whose bound is below W is
read from all disks, which never happens inside the model. The audit sees the disks at the end of a slot, when a restarted validator
may already have repaired from a copy in memory. Its `Started` event says what it certainly lacked, and that is subtracted. The
resolution is one slot; on the live engine the audit trails the disks by up to two, which can only hide a brief excess.

## Late proofs

Counting every slow validator as faulty and asking for a non-faulty timely one is wrong: with all clocks 200 ms behind, a proof
published at 200 ms would be "late". The checker converts each arrival from the validator's clock to true time instead. A clock that
steps back shows a reading twice, so it takes the first such time at or after the release. The tolerance is `clock_skew`, as in the
model; with less, a run inside the model could fail.

The fuzzer keeps drawing slow clocks for any number of validators, because agreement must survive them. It accepts exactly one
finding then: a late proof that only slow clocks had on time, in a run whose slow clocks exceeded the model.

## Failed retrievals

The old rule excused every failure for 16 slots after any of six fault kinds. The new one counts the holders that the asked node
could reach during that retrieval. A `delay` counts beyond half a slot per round trip (the delay bound at first, but among 100
validators retrievals succeed with 1.2 s added, and start to fail at 1.4 s), and `loss` at three standard deviations: with the mean
alone, about 1 rebuild in 500 among 4 validators at 30% loss would fail by chance (computed).

The first version took the holders from the disks at the end of the slot. 4 of 50,000 fuzz seeds then failed, each with W or
W + 1 "reachable" holders, some of which had repaired their shard only after the request. Holders that report a repair during the
retrieval are now left out, and those seeds are regression cases. On the live engine the disks are up to two slots ahead of those
reports, so this can still happen there, if rarely.

A full link queue now removes only its own node from the holders; a dropped message of the payload used to excuse every node. The
144 small overload runs of [checker.md](checker.md) have no violation under this rule, and two have excused failures.

## What `check` compares

0.2.0 derived the rows again and compared them. That ties a run to its version, since any better reason or column would fail it.

| Option | Verdict |
|---|---|
| Keep each version's derivation | The code grows with every release, and old mistakes stay verdicts |
| Compare only fields that never change | Edits to the rest pass |
| Seal the files in the evidence, and judge with today's checker (chosen) | Integrity needs no rules, and verdicts need no history |

The seal holds the three small documents whole, so that `check` can name the changed field. Runs of 0.2.0 have no seal. For them
two short lists name what is derived differently now; the summary's digest ties those columns to it. The inference that kept the
verdicts of the unreleased 0.1.0 is gone, so its overloaded fixture now shows a violation: it recorded no queue drops.

298 runs of 0.2.0, of the fuzzer's regression cases and that overload set, keep their exit status under the new `check`. Of the first
table's cases, its runs with emptied disks and with masked retrievals now exit with 1. Its run with slow clocks still passes, because
that evidence has arrivals only on the validators' clocks.

## The exact conditions in 0.6.0

| Subject | Tolerated |
|---|---|
| Faulty validators | Fewer than W. A validator is faulty if it is Byzantine or has lost disk contents (`stale`, `corrupt`, `empty`, or a payload's shard that it finds corrupt). A Byzantine fault counts from its first slot until a block after its last slot has a vote certificate. A loss counts until a later block has a vote certificate and the validator has repaired its shards. |
| Clocks | For validity, a validator whose clock is behind by more than `clock_skew` is faulty. If that made a view `timely`, the validator stays faulty until the block is saved. The other promises tolerate any offset while disks are intact. Recovery from a lost disk needs clocks within one slot of each other. |

A validator outside the delay bound does not count toward those Q. If a third of the validators sign false observations, one such
validator can therefore empty a slot or make an honest block a no-op.

A validator keeps each unsaved block and its shard in memory. A shard has 1/W of the payload's size.
Unsaved blocks accumulate while every prevote certificate is delayed by
several slots, or every vote certificate is lost. In a live run of 40 validators with 500 kB payloads, a stall of 70 blocks raised a
validator's peak memory from 17 to 25 MB.

The machine model asks a seeded node for a proven payload every 4 to 16 slots, and twice a slot while nodes are down, paused or cut off.
A live run also downloads payloads over HTTP.
Wrong bytes are always a violation. So is a failure, or no answer in 8 slots of the run's clock, unless the asked node could reach fewer than W
holders of a shard. The checker reads the holders from the disks. It leaves out each one that, during the retrieval or the slot
before it:

- was down, paused or Byzantine, or had yet to repair that shard;
- was separated from the asked node by a `partition`, or by `delay` that adds more than half a slot to a round trip; or
- was on a host that did not answer.

A run on the protocol clock [continues until its last seeded retrieval is decided](../bugs/verdicts/run-ends-before-open-verdict.md).

A pause or a silent host of the asked node leaves out all others. Under `--clock wall`, a node that is stopped from
outside counts as paused. Under `loss`, the answers to one round of
requests must reach W at three standard deviations below their mean. Clock offsets, slow disks, slow payloads, overloaded links and an overloaded
host excuse nothing, so links that cannot carry a payload in 8 slots violate availability. A violation says at how many nodes full link queues dropped messages meanwhile. `excused_retrievals` in `summary.json` counts the excused failures.

A live node *refuses* a request if it answers `overloaded` or `disk_error`, or if the request times out before it is accepted or while the node has queued
retrievals. Other clients can cause that, so it is no violation. The client then asks another node, as it does if one is down, and `refused_retrievals` counts
the refusals. A download does not time out while it advances, however slow the real link to the coordinator is.

Availability is incomplete if a live run ends with 16 refusals after the last payload that the client got. It is also incomplete if the run has at least 16
refusals, and more refusals than payloads. Failed connections to nodes that are neither down nor cut off count as refusals. If the client got no payload, one refusal suffices, and so do
64 proven slots, unless the retention is under 16 slots or the check was over 8 slots behind the nodes.
