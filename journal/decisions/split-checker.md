# Reporters reduce, and one checker judges on a ledger

**Problem.** A run in segments has no machine that holds all event logs and stores. The checker of 0.7.0 read both, at about 65 ms of CPU
time a live slot, where 64 machines allow 7. On the virtual engine it was the one serial thread: 1.26 ms a slot at 1,000 validators, or 63 s of
a run that should take 30. Its audits were driven by its own state, so they could not run ahead of it.

## Options

| Option | Result |
|---|---|
| Workers run the checker, and return entries of the recording | Each needs the checker's state at its boundary, converted from the plan and then verified. Most entries depend on that state. Not built. |
| One checker reads the workers' logs and stores | A prototype took 159 ms a slot, and needs every store until the end. |
| **Workers report events and reads, and the checker runs once on a ledger** | Chosen. A prototype took 1.8 ms a live slot and 0.45 ms a virtual one, with 4.9 kB of report a slot. |

A worker then needs one guess: the highest certified block and its pre-state. The merge compares the block with its chain, and the root before each execution.

## What a reporter reduces

`OpenBatch::close` groups the nodes with equal histories, which needs no earlier slot. Arrivals do: a validator counts once for each item, and not
during a catch-up. The reporter groups an item only if no earlier report can have an input about its slot, and leaves the others raw. The
merge runs the same functions on those.

- The first slot of a report stays open, because a busy core times inputs after the end of the previous one. `Reporter::set_busy_time` extends that to as many
  slots as a core is behind. Merging two closed batches instead cannot be exact: the time of the Q-th vote is not a function of two such times.
- The prototype left every batch raw under a clock fault or a trace, at 96 kB a slot. The schedule alone determines the clock steps, so the reporter follows them. A trace leaves
  only the items of its slots raw.

## The ledger

The holders of a payload are the validators that logged a write and have not lost it since. Reads only confirm those writes, so an answer
does not depend on when the disks were read, and the merge needs no late audits.

| Question | Options | Choice |
|---|---|---|
| Which shards survive a `stale` or `corrupt` fault? | Read each damaged store after the fault, which needs a second stop of the clock and a new request to the hosts. Or log what the restart loads. | The log. `StoredState` has the tip and the missing shards, and both engines pass it through the machine model. |
| Whose chain is read? | The prototype read every certified block that any store had, so `vote_certificates` depended on the time of the read. | The observer reads, for each slot, what the nodes had reported by its end, from the sources that the checker would choose. Forks then give the findings of 0.7.0. |
| Which snapshots do the repair cursors see? | Log the snapshots' writes, and repeat the stores' rule for deleting them. Or read them. | Reads, in every slot for two snapshot intervals after a disk fault. A repair that outlasts those can end a few slots early in a live segment, which only shortens an excess of the fault model. |
| A written shard is not found | One read cannot tell real damage from a store that drops writes. | A segment is repeated, and a sequential run replays. The second time it is a violation. |

A missing slot or block stops the merge before the checker sees it, because the checker would report a gap or a fork. Any other omission is a
`Question`, which the checker's own auditors raise, so no list of due audits has to be kept equal to them.

Sequential runs on the protocol clock use the same observer and ledger, with a window of one slot. A live one records each slot's `ShardLog`, from which
`resume` restores the ledger. **Late audits remain for the wall clock and for a disturbed run,** whose logs can lack writes. So the direct
auditor was not deleted. It also serves `check`, and recomputes the execution state after a `resume`.

The final audit of a sequential run still reads the stores, which is what finds a shard that was deleted too early. That of live segments reads none, and
`first_audit_only_payload_count` says so.

## The serial thread

`standard` with 1,000 validators, from `examples/merge_cost.rs` without LTO, on a loaded machine. The first two rows are the prototype's.

| Step | ms a slot |
|---|---|
| 0.7.0 | 1.26 |
| The prototype's split | 0.45 |
| This split, with the sums of `nodes.csv` in the reporter and no list of all nodes for each batch | 0.22 to 0.42, median 0.38 |
| Nodes with equal states and histories are checked once, and counted once for `nodes.csv` | 0.115 to 0.16, median 0.12 |

In the profiles, the last step cut `apply_histories` from 94 to 16 µs and `NodeTable::add_batch` from 74 to 9 µs. The other functions were a fifth faster in the second
profile, which is the machine's load. Moving those counts into the reporters would need each node's recent statements at a boundary. `SharedVec` avoids that, and also
serves sequential runs and `check`. A check of a node returns whether its result concerns that node alone, so every finding is still made for each node.

A live merge also verifies one BLS certificate a slot, which was half of the prototype's time. `Merge` verifies those of a report on all cores first.

## Wrong guesses

- **A validator never drops a shard of a proven payload.** A Byzantine one that commits the other side of a fork does, and `Write::Discard` removes one from the working set.
  The first gave a false violation in 1 of 400 scenarios.
- **A damaged disk restarts at once.** Under `disk-full` it waits, so the ledger learns its contents later. Until then, reads refute its shards without a finding.
- **A host always notices a lost file before the audit does.** It does not while the node is down. A test that erased such a store got a false violation, until the
  ledger itself asked for the replay.
- **A disk only grows between two disk faults.** A crash discards unsynced commits that the node has already reported, and its catch-up stores those blocks without their
  certificates. 8 of 2,000 scenarios counted fewer certificates. The stores are now read before such a crash too.

## Verification

| Test | Result |
|---|---|
| The fuzzer's scenarios with a new reporter every 1 to 200 slots, against one recorder (`tests/it/reports.rs` of the fuzzer) | 3,500 of 3,500 summaries are equal. CI runs 300. Scenarios with retention read in every slot there, because simulated disks delete expired shards at once. |
| 400 random scenarios against 0.7.0, 83 of them with a violation | Equal tables in all. One had the false violation above, and one counts a vote certificate less. |
| `check` of 300 runs of 0.7.0, 48 with a violation, after `SharedVec` | The output of 0.7.0 |
| `standard` with 60 validators and 8,400 slots, in 65 segments and on one thread, before `SharedVec` | The `digest` and `nodes.csv` of 0.7.0 |
| A mutant whose store drops one write of one shard, built once by a temporary edit | `shard-not-stored` in a virtual run, a sequential live run, and live segments after one repetition |

The gain of verifying certificates ahead was not measured, and neither was the merge of a live run with 1,000 validators.
