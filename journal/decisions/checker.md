# The checker and its evidence

## Problem

The standard run produces about 7,000 events a slot and 52 million records in all. The checker must compare every
record, stay well under 1 ms a slot so that it does not bound the virtual engine, give the same rows at any thread
count, and run again later from files. An event log would do the last, but a Borsh-encoded record alone is about 180
bytes, so the records of one run would take over 9 GB (computed, not run).

## Design

Events are first reduced to one *frame* per slot of true time, and the checker reads only frames. `run`, `check` and
`resume` therefore share one code path, and a test compares their summaries for equality.

A frame stores each distinct action once, and groups the nodes that performed the same sequence of actions. That loses
nothing that the order and signing checks need, and a fault-free slot has only a few sequences. Sealing sorts by node
and renumbers the actions, which is what makes the evidence file byte-identical across interleavings.

Records are not compared with a majority or with the first report, but with records that the checker derives from the
committed blocks on a node's disk, under a vote certificate that it verifies. If all nodes share a bug, they agree with
each other and still fail.

## Options considered

Only the chosen design was built; the others were rejected on paper.

| Option | Why not |
|---|---|
| Accumulate by the slot that an event concerns | A slot is never closed, since a node with an empty disk reports it again much later. Nor does it keep a node's order. |
| A bitmap of reporters for each distinct record | Smaller, but it cannot show a rollback or a lowered lock within one slot, so `check` could not repeat those checks. |
| Keep every view's three arrival times | 24 kB a slot, 1.2 GB a run. The frame keeps whether each was within the deadline, and histograms. |
| Take blocks from `Proposed` events | An equivocating proposer need not report its second block. Disks are the authority. |
| Log-scale histograms throughout | At 900 ms a 1% bin is 9 ms wide, too coarse for a 50 ms window around the deadline. Bins are 0.5 ms up to 3.4 slots and logarithmic after. |

## Measurements

`cargo run --release -p slotsim-results --example checker_throughput`: 1,000 validators, 7,006 scripted events a slot,
one thread for collecting, merging, checking, auditing and writing, modelled backend. The machine was heavily loaded
(load average 270 on 32 cores), and the time includes the benchmark's own loop.

| Collectors | Time a slot, three runs |
|---|---|
| 1 | 303, 387, 389 us |
| 32 | 474, 502, 497 us |

In an engine the collecting part runs on the worker threads.

`slotsim run standard --engine virtual --slots 1000` wrote 2.3 MB of evidence, and `check` took 0.1 s on it. The
checker keeps one record for each saved slot, so its memory is not strictly flat: with 16 validators the whole process,
engine included, peaked at 26 MB for 5,000 slots and 107 MB for 50,000.

To look for false alarms, 1,500 random scenarios of 40 slots and 4 to 31 validators ran on the virtual engine, with
crashes in every disk mode, pauses, partitions, full disks, clock offsets and Byzantine validators within the fault
model. All exited 0. Under `view-merge-unsigned` with one builder, all 8 proofs released at 950 ms were accepted, and
reported as violations of validity. With 40 builders all 8 became no-ops and the promises held.

## Cases that a naive check gets wrong

- A crash can fall between a record's flush and its report, so a node may restart *above* its last reported slot. That
  is no gap. Restarting below it is a rollback unless the disk was lost.
- The same holds for a view. If every timely validator crashes in that window, no frozen view is reported, yet the proof
  was on time. A `timely` observation counts instead, but only from a validator that restarted and reported no view.
- The only holder of a vote certificate may be wiped before the audit reads it. Reports wait until some disk covers
  them. So that a later certificate cannot hide an early save, the first save also needs Q reported votes at that time.
- The audit may see a wiped disk before the checker sees the loss, so holders are judged three slots later.
- A lost disk does not excuse conflicting votes: R1 exists to prevent them. Only a lost disk with a wrong clock does.

## Wrong guesses

- A custom CSV deserializer for digests was meant to keep an all-digit digest from being read as a number. It was
  unnecessary, because the field asks for a string, and it broke every read. The round-trip test caught it.
- Every `PayloadReceived` was first taken as a gossip arrival. `noop-run` then reported payload delays of 2.3 s in two
  slots without any network fault: restarted validators had fetched the previous payload. Arrivals at a node that
  restarted after the slot are now left out.

## Excusing a failed retrieval by queue drops

The first rule excused every failure within 16 slots of a payload whose delay was a whole slot beyond the bound. It was too
loose, because a slow payload may come from a slow host or a bug and excused every node. It was also too tight: the delay is
known only once the row is final, and under overload it is often below the threshold although queues are full.

The test set was 147 virtual runs over `whole` gossip: 24, 40 and 100 validators with 12 and 16 MB payloads, time scales 6 and 10
and 12 seeds, and three runs of 1,000 validators with 16 MB.

| A failure is excused by | Runs with a violation |
|---|---|
| A dropped message that requests or supplies the payload | 10 |
| That, or any drop on the asked node's own link (chosen) | 0, with excused failures in 38 |
| The payload delay | 5 of the 8 that were tried among those 10 |

The wrong guess was that a retrieval on full links fails because its own messages are dropped. A queue accepts a message that
waits up to a slot, in each direction, while a rebuild gives up after about 1.5 s, so it can fail without losing one. In each of
those runs the asked node's link had dropped other messages. Excusing by any drop anywhere was not built: runs with 8 MB payloads
have hundreds of drops while every slot is proven, and would be exempt throughout.

Recovery uses any drop, because a node's catch-up depends on the links of its peers, and there the excuse only turns a violation
into an incomplete check. Version 0.3.0 replaced this rule: see [verdicts.md](verdicts.md).

## Resuming a virtual run of an older version

`resume` replayed the whole run, found a row that differed, discarded the replay and advised another `resume`. Nothing was lost,
but the run could never finish. Continuing from the old rows is impossible without the old nodes, because no simulated state is
stored. The complete replay now becomes the result, and the old files move to a subdirectory. Within one version a difference
remains an error, since it is the only sign of a determinism bug or an edited file.

## The checks in 0.6.0

The checker reads the nodes' events, and the committed blocks and shards on their disks. It derives records and
thresholds itself. It judges each slot by what was true then: a validator is exempt only
while it is Byzantine, and its view of a block counts unless it had a Byzantine fault in that slot.

| Promise | Checks |
|---|---|
| Agreement | Every record of every honest node equals the one derived from the committed blocks, including those that it restores from its disk. A vote certificate on a successor verifies, and Q votes were reported before the first save. No-ops keep the state. No honest validator signs conflicting prevotes or votes, lowers its lock or changes a view. Where its event log is lost, the chain's certificates show what it signed. A lost disk excuses a lower lock and `timely` becoming `late` (R4); it excuses conflicting votes only with a clock that is off by more than half a slot. |
| Validity | Each accepted proof binds its block and has the builder's signature. Every honest `timely` view has arrival times within the deadline on its own clock, and one of them also in true time, up to `clock_skew`. Executing the rebuilt payload gives the post-state. Under `view-merge`, no proof is dropped that Q validators had on time, if they stayed non-faulty until the slot was saved. |
| Availability | When saved, each proven payload is rebuilt from verified shards. Then, and again at the end, honest holders number at least H plus the part of a third that is not already faulty (Byzantine, or without the shard after a disk loss). After every slot with a disk loss, each payload still has W shards. Expired payloads are exempt. A client never gets wrong bytes, and gets the payload if the asked node can reach W holders. |
| Order | Each node reports consecutive slots, and restarts no lower unless its disk was lost. The one exception is a validator that had not yet flushed the certificate of its latest vote. No node restarts two or more slots before one in which it was active. When a restarted live node becomes caught up, it has every slot that was reported before its restart. Blocks and records link to their predecessors. |
| Recovery | Each restarted honest node that is up at the end has reported the same records up to `slots`, and signs again. If fewer than five slots were saved after the restart, the last impairment, the last queue drop and the last slot in which it gained on the chain, a lagging node makes the check incomplete instead. A `slow-disk` impairs its own nodes until they restart, or until twice its `amount` after its end, because one slow fsync can wait for another. If that other one belongs to an earlier `slow-disk`, the longer wait counts. Under custody retention, the validators' disks alone yield the final state. |

Live disks are ahead of the checker, under `--clock wall` by any number of slots. The holders of a payload are still those at the
end of the slot in which it was saved. A shard that the event log shows to be written later does not count. One that was written in
time counts if it is still on the disk, or if that disk has been lost since. If the log is lost with the disk, the validator counts
as faulty. Validators keep expired shards until they are audited, and `resume` repeats no audit.

Missing data never passes: a silent node, an unsaved slot or a payload that could not be executed makes the promise
`incomplete`.

A failure of the checker's own reads is no evidence about the nodes.

| Failure | Reaction |
|---|---|
| A store that the checker needs or the event log of a running node cannot be read, or the run directory was moved | The read is repeated for 3 s. The run then stops, names the path and can be resumed. On several hosts, the host counts as not answering. `check` exits with 3. |
| An event log was truncated, or replaced by an older copy | The node exits, and the replay writes the log again. Events that the checker has missed by then disturb the run. |
| An event log is corrupt | Damage in what was already checked has no effect on the run in progress. Other damage stops the run, and `resume` replays those events. |
| `audit-state.bin` does not have the chain's state | `resume` executes the payloads again. |

The seal finds mistakes and is no signature. `report.html` is not sealed; `slotsim report` writes it again. Nor are the copies of data
files, because `scenario.toml` holds their values. A `note` line says what `check` could not verify:

- Payloads are not audited again after a virtual run, whose disks end with its process, when the hosts' stores are elsewhere, or
  once they have expired. The audit that the run recorded then stands, and execution starts from a coded snapshot.
- The run predates the seal.
- This version derives other values than an intact `summary.json` has. The note names the fields.

For each slot the recording holds the distinct records, statements and views, the order in which each node reported them,
arrival histograms, the committed block and vote certificate, and the shard holders. A view keeps whether each arrival
time was within the deadline, not the time itself; a trace has the times.
