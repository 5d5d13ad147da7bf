# The independent promise check

The run's checker trusts the events that nodes write about themselves. To check the promises from outside, the history
checker was written from `docs/reference/api.md` and `docs/reference/payloads.md`, with no shared code. All live figures below come from a
32-core machine that other processes kept at 100% (load 100 to 900), so every one of those runs had invalid timing.

## What is promised

| Source | Promise | Checked by |
|---|---|---|
| Protocol | Agreement, validity, availability, order, recovery | Both checkers. Timeliness of a proof is invisible over HTTP. |
| `api.md` | A record is durable before a client sees it; `Last-Event-ID` resumes on any node; a recovering node answers 503 | History: agreement and order, across `power-loss` and `killed-run` |
| `api.md` | Never wrong bytes; stalled, numerous and malformed clients harm nobody | History: availability and responses |
| `api.md` | A transfer executes at most once, wherever it is submitted | History: transfers, against its own execution |
| `protocol.md` | Dead relays cost no slot; a partition adds bounded memory and disk; an outbidding builder cannot halt the chain | The suite's limits, `long_faults.rs` |
| `live-engine.md` | A killed run is readable, marked incomplete, and resumes | `killed-run` |

## Design

- Clients verify bodies as they arrive and record the result, because a history with 2 MB bodies would be gigabytes. A
  cache by body hash runs the erasure coding and the pairing once a slot. 1,000 clients took 7 core-seconds in 85 s, at 3.6 s slots.
- The burst of 300 payload requests first ran on the clients' only thread and buffered 600 MB. Status requests then
  had a p99 of 3.5 s. It now has its own thread and hashes as it reads.
- A refused connection cannot be a violation without the fault schedule. `payload_unavailable` can, so it is one unless
  the caller names the impaired slots.

## Found

| Finding | Evidence | Action |
|---|---|---|
| Eight stalled downloads denied every other payload on a node | `byzantine` at 100 validators: `payload_unavailable` after 10 s. Each response pinned one of the 8 buffers for 30 s. | Fixed: responses read in parts, and a waiting request evicts an idle buffer. |
| After `resume`, nodes answered while `endpoints.json` still listed the old ports | `killed-run` at 200: 6 nodes were unreachable for the clients | Fixed: `resume` removes the file first, and clients read it again. |
| A client could not compute a commitment, a proof digest or a transfer id | `chunk_bytes` and two hash domains were not published | Added to `/v1/genesis` and `api.md`. |
| Finality stalled from slot 43 to the end of the run, slot 96 | `byzantine` at 200. Prevotes were decided in time but signed 1.2 to 2.9 s late (median), after their flush; Byzantine prevotes, which skip the flush, took 18 ms. | See below. The cause is not confirmed. |

That stall began with three slots without a quorum, which made the logs outgrow their zero-filled 256 KiB. Every flush
then extends its file and waits for a journal commit, on a disk that others were using, so the stall could sustain itself.
The log now doubles instead. Against this explanation: a probe with 100 writers gave only 1.4 ms for an append and 1.0 ms
for an overwrite, and another run had late certificates from slot 1, before any log had grown. The one run after the change passed,
but the disk was quiet then (a probe's fsync took at most 88 ms). No wrong answer occurred in any of them.

## Costs that follow from the rules

- The three empty slots of `third-down` are slots 36 to 38. The returning third signs from slot 39 (R1, R2) while another
  is down, so 441 validators prevote.
- `thirds` with seed 4 resumes after 7 slots, not 5: the proposers of slots 31 to 35 are all down. Only skipping absent
  proposers could remove this.
- `byzantine` with seeds 2 and 6 loses one slot of an honest proposer, each after a slot without a vote certificate. With seed 2 a
  certificate formed after the deadline, at 1,030 ms. Seed 6 was not traced further.

## Limits of the suite that were wrong

- It counted a proposer as connected in the first slot after a partition, although it had missed the previous block and
  the bids. A proposer must now be connected in the previous slot too. In exchange, the three slots in which the partition
  moves lost their exemption.
- It forbade any block in the first slot of a one-way partition. With seeds 3 and 4 that block was certified; a proposer
  whose clock is ahead sends it before the partition starts. That slot may now have a block, and no slot of the partition
  may have a vote certificate.

## Independent review of the changed tests

The model that reviewed these changes wrote none of them. The verdicts come from reading the code and its history.

| Change | Verdict |
|---|---|
| A proposer must be connected in the previous slot too | Accepted. It exempts a slot only if its proposer was cut off, and three unconditional exemptions went. |
| A block may be certified in the first slot without a quorum | Accepted. Saving needs a vote certificate, which is now forbidden in every such slot and was not checked before. The exemption covers the first slot of every `no_quorum_slots` range, not only one-way partitions. |
| The fuzzer requires every validator's vote, not its prevote | Accepted. Recovery, a future prevote and a future lock block both, and the required `timely` view covers V2 and V3. A node that always misses only the prevote deadline passes. |
| b4038fc excuses a failed retrieval after a payload delay a slot beyond the bound | Within the model, which allows unbounded loss, but not as strict, and it has no test. Wrong bytes, holder counts and the rebuild from disks are still checked. Any cause of that delay excuses the next 16 slots, not only full queues. It also restarts the five slots of the recovery check, which can turn a violation into `incomplete`, never into `holds`. |
| End-to-end tests accept exit status 3 | As strict. `assert_promises_hold` requires a complete run and five promises that hold, and 3 only with invalid timing. The other tests that expect 3 damage or interrupt the run on purpose; a violation exits with 1 and fails them, except after the deletion of five disks, where it is a correct result. |

The same review of the core, the store and the live node found two bugs:

- Discarding an equivocating proposer's second block dropped the shard of the first if both named one payload. Under
  `sampling`, a proof that every validator had on time became a no-op
  (`discarded_sibling_with_the_same_payload_removes_no_shard`).
- The 256 MiB limit on held messages counted modelled sizes. A faulty peer's 8 MiB frame could count as 300 bytes and
  be held for an hour. The frame's length now counts, and a fragment's frame may carry nothing beside its data.

## Runs

| Engine and size | Result |
|---|---|
| Virtual, 1,000 validators, seeds 1 to 6 | The five promises held in all 42 runs. The limits were missed as listed above. |
| Live, 100 to 460 validators, 100 or 1,000 clients | Each case ran at least once, with the findings above. Limits on slots were missed in some runs. |
| Live, 1,000 validators, 1.2 s slots | The nodes got about 6 of 38 core-seconds a slot and saved few blocks or none. No check was violated, but most were incomplete. These runs cannot tell starvation from an overload that the nodes' own retries sustain. |
| Live, 1,000 validators, 3.6 s slots, the fastest and then the slowest third down | All checks held over 24,532 requests, with 426 payloads fetched and none refused. |
| Live, 7 validators, 24 ms slots, a disk emptied after 50,000 slots | The node had all records after 12 s and signed after 17 s. Only 22,667 of those slots had blocks. |

## Final check of 0.2.0

Commit 149e347 was checked with a separate recorder and checker: Python's standard library, no code of the project, and not
in the repository. Two live clusters ran at once on a busy machine, so both had invalid timing. Each had 100 validators,
6 builders, 2 MB payloads, 130 + 20 slots of 1.2 s, and 54 clients that chose a random node for each request or stream.
Each schedule ran once.

| Source | Faults, in order |
|---|---|
| Scenario | Withheld, vanished, invalid and replayed proofs or payloads; `split-view`; 33 validators that equivocate and sign invalidly; 33 validators and the three leading builders down; 8 validators each with an `empty`, `stale`, `corrupt` or `drop-unsynced` disk among `false-sync` peers; every node killed with `drop-unsynced`; a 50/50 partition |
| Commands | Withheld proofs and a payload; equivocation, invalid signatures and a pause; SIGKILL of `run`, then `resume`; 33 validators and every builder down, then restarted with empty disks; a 67/33 partition; every node killed |

| Promise | Required | `scheduled`, seed 90731 | `skip-absent`, seed 55217 |
|---|---|---|---|
| | Requests answered, of those attempted | 69,978 of 75,516 | 70,792 of 76,319 |
| | Proven, no-op and empty slots | 78, 18, 34 | 88, 19, 23 |
| Agreement | Copies of a record are equal; states and block ids chain | 37,164 copies | 37,317 |
| Validity | A slot whose proof or payload nobody received in valid form is not proven | 15 of 15 no-ops | 15 of 15 |
| Validity | Headers hash to the record, carry its proof's claim, and have 67 signers | 1,490 responses | 1,524 |
| Availability | Payloads have one SHA-256, from at least three nodes for each proven slot | 5,634 downloads | 5,641 |
| Availability | Of those, with 33 validators and the slot's builder down | 315, of 47 slots | 280, of 55 slots |
| Order | Event ids are consecutive across `Last-Event-ID` | 3,288 events, 1,032 switches | 3,312 and 1,068 |
| Order | A ready node denies no slot that it reported, or that any node reported before its restart | 428 restarts | 428 |
| Recovery | In the end a node is ready, lacks no shard and serves all 130 records | 106 of 106 | 106 of 106 |
| Transfers | Balances and receipts match an execution of the downloaded payloads | 3,180 and 45 | 3,247 and 44 |

No wrong answer or lost data was found, and no node survived the SIGKILL of `run`. The checker detected each of ten
corruptions of a copy of each history, such as a changed post-state, a deleted event, a lower `saved_slot` and another payload hash.
It does not verify signatures, payload commitments, state roots or the arrival time of a proof.

- All 11 `payload_unavailable` answers came from the minority side of the 67/33 partition, which has fewer than W shards.
- Restarted nodes answered 30 payload requests with `not_ready`, and 17 requests got `not_saved` from a node that was behind.
  `api.md` allows both; "any running node" in `promises.md` does not mention them.
- Both summaries say that the fault model was exceeded in slot 0, although the first validator fault is in slot 18 and no slot has
  more than 33 Byzantine validators. A validator that is Byzantine in any slot counts as faulty for the whole run (`results.md`), here 67 of them.
  The run's own recovery check therefore covered 39 nodes; the figures above cover all 106.

## Check of 0.3.0

A separate recorder and checker in Python, not in the repository, ran 21 live clusters at once on a busy machine. Each had 7 to 100
validators, 3 builders, 29 clients that drew nodes and slots with a probability of about 1/rank, and a status poll of every node. The checker
recomputes commitments, verifies proofs and vote certificates, executes the downloaded payloads, and compares the records with the run's
`slots.csv`, verdicts, exit status and `check`. It detected each of 16 alterations of a history. It cannot see when a proof arrived, so it
requires that a slot whose proof or payload was withheld beyond the deadline is not proven.

| Cases | Faults |
|---|---|
| Disks | Every disk erased in turn after `ready`, by `fault` and from outside, and then every payload fetched, once from exactly W validators; `ready` while holders are down; five of seven disks lost, which must exit with 1 |
| Retention | Every builder loses its disk, repeatedly, beside false and withheld snapshots |
| Builders | Withheld, late, invalid and replayed proofs, one recipient of a proof, and seven splits; first alone, then with a Byzantine third |
| Signals | SIGKILL and SIGSTOP of nodes, SIGSTOP of the whole run for 60 s, SIGKILL of `run` and `resume`, on all three clocks |
| Random | Disk modes, power losses, pauses, partitions, full disks and `resume`, each as soon as every validator is `ready` |

On commit b1538d0, seed 4109, nodes answered 639,489 of 673,159 requests across 1,256 restarts: 603,724 copies of records, 122,805 events on 6,318
streams, 59,948 proofs and certificates, and 50,505 payloads, of which 8,793 distinct ones were executed. No run of any commit gave a client a
fork, a gap, a rollback or a wrong byte, or lost a payload within the fault model. Every finding was a wrong verdict:

| Finding | Cause | Action |
|---|---|---|
| Exit 1, `rollback`, after a data directory was erased from outside | Only a `crash` fault recorded a lost disk. | Fixed in 8d70b01 |
| Exit 1, availability, under `disk-full` | A failed node exited with announced messages unsent, which held the clock for 5 s at a time, and the probe timed out on the wall clock. | Fixed in 8ddb60f and a8e7270 |
| Exit 1, availability, after every process was stopped for 12 s | The same timeout | Fixed in a8e7270 |
| Valid timing, although stopped nodes cost 37 fault-free slots | Only the slot of a forced release counted as distorted. | Fixed: every slot counts until the node rejoins. |
| Exit 1, availability, when the probe asked a node that was stopped from outside | The checker knew only scheduled pauses. | Fixed in ce1e532 and 58716db, and under `wall` in ab2bb1a, after which that case held too. |

The whole check was repeated on ab2bb1a, on an idle machine: 21 of 21 cases held, with 661,665 requests and 1,142 restarts.

A stall that nodes stopped from outside cause is still described as "the proposers were up and proposed no block".

## Check of 0.4.0: unplanned failures

A new recorder and checker in Python, not in the repository, ran live clusters of 16 to 100 validators and 4 builders on 1 to 9 loopback
hosts. The machine was overloaded. Most runs used the `fast` clock, and some `paced` or `wall`. Each had 24 clients that preferred recent slots,
and a status poll of every node. The checker detected each of 8 alterations of a history.

| Promise | Required of the record |
|---|---|
| Agreement | All copies of a record are equal, states and block ids chain, and `slots.csv` has the same outcomes. |
| Validity | Headers hash to the record and have a valid BLS certificate of Q votes. Executing the payloads gives the state roots, balances and receipts. No withheld block is proven. |
| Availability | Every download of a payload has the same bytes, and each unexpired payload is served after the last failure. `payload_unavailable` occurs only while a fault holds every validator down. |
| Order | Events and ranges have no gap. No node denies a slot that it has shown, or is caught up below it. The clock never decreases. |
| Recovery | After each failure every node becomes ready, and in the end it serves every record. |
| `clock.md` | Each unmarked slot has the outcome of an undisturbed virtual run. Nodes answer while the clock waits for the coordinator. The run neither hangs nor moves a third of the validators. |

The failures were kills and stops of nodes, agents, hosts and the coordinator, with old, empty and unsynced disks. They included a failure during a
failover or a resume, two coordinators, and a resume from an old copy of the run directory. A power cut was emulated: SIGKILL, the store's
`drop-unsynced`, and truncated event logs. In 16 runs of the first pass the tool for `drop-unsynced` failed. No real network was partitioned, and the
checker verifies neither a proof's signature nor its arrival time.

| Commit | Clusters | Requests answered | Node restarts | Wrong answers |
|---|---|---|---|---|
| 8158e6d and the fixes below | 47 | 889,174 of 924,968 | 2,595 | 0 |
| d9baf75 | 34 | 577,499 of 623,523 | 3,663 | 0 |
| bceb64f | 24 | 537,752 of 555,472 | 2,367 | 0 |

Every finding was a wrong verdict, a hang or a wrong reaction. All are fixed. The last two were found on d9baf75, and none on bceb64f.

| Finding | Cause |
|---|---|
| Exit 1, agreement, after a power cut of one machine | Only several hosts recorded that a log may have lost its end. |
| The same after a resume from an old copy | That record had the time of the previous coordinator's position, not of the log's end. |
| Exit 1, `rollback`, after a store or a host was restored from a copy | Only an empty directory counted as a lost disk. A node now compares the inode of its store. Excusing every lower slot after a kill would have hidden a missing flush. |
| Exit 1, 53 violations of availability, after a resume from an old copy under retention | The audit read shards that the previous coordinator had released. |
| Four changed, unmarked slots after such a resume | The old plan replaced the hosts' injected faults. |
| Two simultaneous resumes hung. | Each had half of the acceptances for one epoch. |
| The run hung after a host restarted while the clock waited for the checker. | The checker waited for that host's watermark, which needed a round, which needed the checker. |
| Half of the validators moved without a repair in between. | The nodes of a failover that had not started were not counted as unrepaired. |
| `resume` refused to start after a stop during a failover. | It required the files of nodes that had not yet moved. |
| A host exited when it continued after a long stop. | `--linger` counted the stop. |
| One kill marked 11 to 14 slots. | A node that was killed during a `pause` marked the rest of it. |
| Hosts exited when one of two coordinators yielded. | Ending the checker's waits counted as an interruption. |
| Hosts lingered after a run that was resumed on another machine. | The coordinator closed its connections before they carried the release. |

These limits remain:

- Validity or availability is incomplete if the only events or shards that could decide it are gone. Five runs on bceb64f provoked that. Two cut every event log
  and the evidence by 12 slots, which is more than a power cut can now erase, and three resumed from an old copy.
- After a resume from an old copy, a failure whose only record was on an erased disk marks no slot. One such slot was a no-op.
- A restored snapshot of a whole file system keeps the inodes, so the checker reports a rollback. A store from an old copy does not count as unrepaired in
  the decision on a failover. Both follow from reading the code.

### The lease and the records that precede their flush

Reading V5, V7 and O5 against the code found no way to sign twice. On d9baf75, restarted nodes answered 1,187 requests for a record that they had shown before with
`not_ready`. None answered `not_saved`, and none was caught up below such a record.

### Changed tests since 0.3.0

| Change | Verdict |
|---|---|
| The fuzzer exempts slots that `whole` gossip has congested. | Too wide: it also covered the attacks of 0.3.0. It now applies only to the new cases that load the links, and 3,000 seeds passed. |
| No test required the report to name a killed node. | Restored as a browser test. |
| A validator may restart without the records of its latest vote's certificate. | Accepted. It covers one block, and a node that is caught up below it is a violation. |
| Resumed runs may exit with 3. | Accepted. Only marked slots may cause it, and every promise must hold. |
| The tests of forced releases are deleted, and tests of observations read frozen views. | Accepted. The specified behaviour has changed. |

## The tests of each promise in 0.6.0

| Promise | Suite cases | Other tests |
|---|---|---|
| Agreement | `partitions`, `byzantine`, `power-loss` | `crates/protocol/core/tests/protocol/{adversary,clocks}.rs`, `crates/model/faults/tests/it/validator.rs` |
| Validity | `outbidding`, `byzantine` | `crates/protocol/core/tests/protocol/outcomes.rs`, `crates/model/faults/tests/it/builder.rs` |
| Availability | `thirds`, `restarts`, `power-loss` | `crates/protocol/core/tests/protocol/custody.rs`, `crates/live/api/tests/http.rs` |
| Order | `power-loss`, `killed-run`, `partitions` | `crates/live/api/tests/http.rs`, `crates/analysis/run-directory/tests/results/rollbacks.rs`, `tests/cli/interruption.rs` |
| Recovery | `restarts`, `killed-run`, `thirds` | `crates/protocol/core/tests/protocol/recovery.rs`, `crates/live/store/tests/recovery.rs`, `crates/verify/robustness/tests/long_faults.rs`, `tests/cli/faults.rs` |

```sh
scenarios/robustness/run.sh                     # live: 1,000 validators, 2 MB payloads, 1,000 clients; about 9 minutes
scenarios/robustness/run.sh --engine virtual    # the same faults without clients; seconds
scenarios/robustness/run.sh thirds --set validators.count=100 --set payload.size=200kB --clients 100
```

The full live suite is sized for 32 cores. `cargo test --test robustness` runs every case on the
virtual engine at 100 validators, and `killed-run` live at 10.

| Case | Faults |
|---|---|
| `thirds` | 333 validators and leading builders are down: contiguous, random, the fastest (every preferred relay), then the slowest. Each third goes down as the previous one returns. |
| `partitions` | 667/333, 666/334, one-way in each direction, and a third that moves every three slots |
| `power-loss` | Every node is killed and loses its unsynced writes, at three points of a slot |
| `killed-run` | SIGKILL of `slotsim run`, then `resume` |
| `restarts` | 333 restart together. Every disk mode, inside 25 no-ops and during catch-up, among `false-sync` peers. Full disks. |
| `empty-disks` | 333 validators get an empty disk at once, and repair 100 payloads of 2 MB |
| `byzantine` | 333 equivocate, observe falsely and sign invalidly, with `split-view` and `omit-proof` builders, pauses across the deadline, and clock steps of -1.5 s and 2 h |
| `outbidding` | One builder outbids the rest in every slot, with each builder fault in turn |

A case is `FAIL` if either checker finds a violation or lacks data, or if a certificate forms without a quorum. It is
`SLOW` if it only misses a limit below, which an overloaded host also causes (`timing` is then `invalid`). The exit status
is 1 and 3 respectively.

| Column | Meaning | Limit |
|---|---|---|
| `unexpected` | Empty slots whose proposer was up, connected, not equivocating and less than a slot off the true time since the previous deadline, except those that `crates/verify/robustness/src/cases.rs` allows | 0 |
| `resume` | Slots from the end or change of a fault until a block is saved | 5 |
| `signing` | Slots from a restart until the validator signs again | 5 |

These costs follow from the rules:

- A validator that restarts in slot s signs from slot s + 3 (R1, R2). If the quorum needs it, three slots are empty.
- A slot whose proposer is down is lost, and delays recovery by one slot. If the scheduled proposers of the last three of those 5 slots
  are held down by a `crash` fault, both limits of that recovery therefore extend to the slot of the next running one. The default seed has no such run; `--seed 4` has.
  `skip-absent` replaces such proposers.
- An equivocating proposer can lose its own slot, and beside a `split-view` builder also the next one.

`slotsim-history` (`crates/verify/history`) uses only `endpoints.json` and the HTTP API, and shares no code with the nodes.

```sh
cargo install --locked --path crates/verify/history
slotsim run third-down --output runs/a &
slotsim-history record runs/a --history a.jsonl --final-slot 80 --clients 1000
slotsim-history check a.jsonl --impaired-slots 10-20
```

`record` appends to the history, so one file can span a `resume`. It follows nodes that move in `endpoints.json`. Once `--final-slot` is saved, it asks every node for
every record and fetches every unexpired proven payload again, within the run's `extra_slots`. It also stops at Ctrl-C, and after `--timeout`
(5 minutes) or `--idle-timeout` (15 s), and refuses endpoints that are not on loopback without `--allow-remote`. The exit
status is 0 if everything holds, 1 for a violation, 2 for invalid input and 3 for missing data. A history passes only if its last
session made this final audit.

`record` sends nothing more to an address that answers for another chain, and then stops once no node of its own has answered
for 2 s. It refuses to append to the history of another chain. With retention, each session continues from the state
that the previous one stored in the history. A payload that expired before any session executed it leaves validity incomplete.

| Share of clients | Behaviour |
|---|---|
| 35% | Follow `/v1/events`, and switch node at random moments with `Last-Event-ID` |
| 35% | Poll status and records |
| 10% | Fetch payloads |
| 10% | Fetch and verify proofs and certificates |
| 5% | Submit transfers to one or several builders, and again after they have executed |
| 5% | Send malformed requests and slot 2^64-1, or stall. One also sends 300 requests for one payload, and stalls 12 downloads on one node. |

Nodes, builders and slots are drawn with a probability of about 1/rank. One more client executes every proven payload, and another reads
the run's clock about twice in each of its slots, at most once per millisecond.

| Check | Requires |
|---|---|
| Agreement | Every copy of a record is equal, from any node and at any time. States and block ids chain from genesis. |
| Validity | Each record follows from a hash chain, a BLS certificate of Q votes and a signed proof. Executing the payload gives its post-state. Whether a proof was on time is visible only to the run's checker. |
| Availability | The commitment computed from the bytes equals the record's. No node answers `payload_expired` within the retention. None answers `payload_unavailable` or `payload_timeout`, except in `--impaired-slots` or after some node has reported a saved slot at which the payload is expired. |
| Order | Events and ranges hold exactly the requested slots. A node that is caught up never denies a slot that it has reported. No `run_time_ms` is more than a slot below one that any node gave earlier. |
| Recovery | In the end every node is caught up and serves every record. It is a violation if a node still answers otherwise after five more saved slots, and missing data if it does not answer, or if the run ends before the records of a node that has just caught up are read. |
| Transfers | Each executes once, in the slot of its receipt, and no builder denies that afterwards. No acknowledged one is lost. Balances and nonces match the client's own execution. |
| Responses | Bodies parse, and errors are the documented ones. |

The slots of a request are bounded by the `run_time_ms` of the statuses around it. If those leave open whether such an answer
overlapped `--impaired-slots`, availability is incomplete and the exit status is 3.

A refused connection or a timeout is counted but is no violation, because the node may be down or paused. The report also
has latency percentiles and each finality stall. The history is JSON Lines with a `format_version`, and is checked in memory.

| Failure | Required here | Tests |
|---|---|---|
| Sync imported the last block of a batch wrongly | Any batch boundary in a no-op run works | `catches_up_with_a_batch_boundary_at_every_offset_of_a_noop_run` |
| Sync skipped checks of live import | One validation function (B1) | `false_sync_serves_every_kind_of_wrong_history`, `wiped_validator_recovers_records_and_shards_despite_false_sync` |
| A client kept requesting a payload that never existed | Requests end at the no-op (P4) | `withheld_payload_is_a_noop_and_is_not_requested_afterwards` |
| Memory and disk grew without finality | Both are bounded (A3, A8, A9), except under the two attacks that A10 names | `memory_and_disk_stay_bounded_through_a_partition_of_2000_slots` |
| A clock was hours off | Safety holds, and the node rejoins | `node_restarted_with_a_clock_hours_ahead_takes_part_once_corrected`, the `byzantine` case |
| Logs filled the disk | Output is estimated and bounded; traces are opt-in | `preflight_names_each_unmet_limit_and_the_value_needed`, `disk_use_matches_estimate_with_and_without_retention`, `trace_is_opt_in_by_node_and_slot`, `stops_at_size_limit_with_one_marker` |
| Stopping left processes that held ports | None survives; runs do not collide | `resumes_after_sigkill_and_after_ctrl_c`, `simultaneous_runs_do_not_collide_and_leave_no_process` |
| Large runs needed root | The preflight names each limit and the value needed | `preflight_names_each_unmet_limit_and_the_value_needed` |
| One seed gave different results | One digest at any thread count and across `resume` | `results_do_not_depend_on_the_thread_count`, `resumed_run_equals_an_uninterrupted_one` |
| A shorter slot broke a fixed timer | Timers derive from the slot | `shorter_slot_scales_every_timer`, `first_seeds_pass` (slots of 60 ms to 12 s) |
