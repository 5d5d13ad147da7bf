# One machine model, and exact order on the live engine

## Problem

Two live runs of 0.5.0 differed in every row, so nobody could repeat one or tell what a failure had changed. A live node measured its handlers' CPU time and
ordered messages only within a tolerance. A prototype with modelled times and exact order gave equal rows for `standard`, but for only 20 of 40 fuzz cases,
because each engine had its own model of disks, crashes and pauses.

## Decision

`crates/model/machine` holds the virtual engine's model behind two traits, and a live node runs one `Machine` with its own event queue. The extraction alone
left the digests of all 123 stored fuzz cases unchanged. Where a live process could not follow the model, the model changed.

| Difference | Options | Choice |
|---|---|---|
| State across a crash. The virtual machine kept its link queues and its event counter, and a killed process cannot. | Hand that state to the agent, or reset it. | A restart resets everything but the disk. The counter is seeded by the start time, because messages of the old process may be in flight. |
| Reads saw different unsynced data. | Flush a prefix of the log and mirror the durable state in memory, or delay the writes. | The model's journal holds a write until its flush completes, and only then does the store get it. The store's state is thus the durable state. Clients may see a commit earlier (V5), so the store *stages* it in the archive. |
| A crash cut a handler's outputs on one engine, and `keep` completed flushes only there. | | The clock stops 1 ns before a crash. The node handles the crash at that horizon, which finishes its flushes and its snapshot and removes staged commits. The agent then kills it. The fate of flushes is therefore decided at the crash, and no longer at the restart. |
| A paused virtual node's uplink, downlink and disk kept working. | Keep SIGSTOP and freeze those in the model, or replay them at the resumption, or model the pause. | The model holds the inputs, and the API holds requests. A replay would send messages into the past, and a frozen link is not what a stopped process has. |
| `corrupt` inverted bytes on one engine, and what that destroyed depended on file offsets and on the scrub. | Invert bytes of the drawn items, or remove them. | `DiskDamage` draws the items, and the agent removes them and lists the lost shards in the checkpoint. **The fault no longer exercises the checksums.** The store's tests and `store_damage.rs` still do. |
| Retention deleted files by the checker's progress. | | The node's reads ignore expired shards, whether or not their files exist. |
| `disk-full` ended the process asynchronously. | | The node logs its stop at the modelled time, and holds the clock until the agent has reaped it. |
| Seeded retrievals drew a height, which a store does not know. | | They draw a slot. |
| Traffic counted toward the slot of the input, but log readers stop at the first later entry. | Let readers look ahead, hold entries back, or make times monotonic. | Traffic counts toward the slot in which it is sent, so a node's timestamps never decrease. |
| A live run went on for up to 30 slots to settle, and its last events were checked too. | | An undisturbed run ends where the virtual one does. |

The scrub now finds only damage that no fault has caused. It still delivers `ShardLost` to the node, so such damage changes the run.
The wall clock keeps the earlier driver, in `wall/`.

The fuzzer then found [more differences](../bugs/engine-differences/differences-found-by-the-fuzzer.md).

## Cost of exact order

`run standard --slots 60 --set extra_slots=2 --clock fast`, on 32 cores without IFMA, in three alternating runs. Other programs took some CPU time in runs 2 and 3.

| Commit | Wall ms a slot | Core-seconds a slot | Grants a slot | `model_digest` |
|---|---|---|---|---|
| 989cf4ef, with the tolerance | 313, 360, 319 | 6.27, 6.63, 6.19 | 10,600 | Differs |
| 785c1fd1, exact | 538, 645, 603 | 7.01, 7.66, 7.45 | 21,600 | That of the virtual run, in all three |

The medians rose by a factor of 1.89 in wall time and 1.19 in CPU time. The prototype had measured 1.6 for the wall time, on another machine. We did not
trace the rest. A real fsync starts only at its modelled completion, and every other node waits for it.

## What can follow

A node depends on the schedule only through `Grant::horizon`, and refuses a message within an earlier horizon. Another schedule needs no change to the model.
`Storage::sync_writes` is the only call that makes log writes durable, so a journal for the host can replace its body. A live node's state is its
`Machine<()>`, its event queue and its store. `FaultCalendar` is a cache.

## Replaced and deleted tests

A model that did not write them checked these. It objected that the first test had lost its seed's own limit, that the third would pass if both engines
were wrong alike, and that the limit on held messages had no test. All three are corrected below.

| Test | Old expectation | New expectation |
|---|---|---|
| `builders_on_lossy_links_cost_at_most_15_slots` | At most 15 empty slots with seed 100739 | That, and a mean of at most 15 over 40 seeds. The reset at a restart moved that seed from 15 to 16, and later changes of the protocol to 5. Over the 40 seeds, 0.5.0 has a mean of 14.6 and a range of 4 to 36, and the new model 14.2 and 4 to 40. The bug that it guards against had a mean of 22. |
| `injects_and_ends_faults`, `resumes_after_sigkill_and_after_ctrl_c`, both `ctrl_z_*` tests | A paused process is in state T. | It holds a request without an answer. |
| `partition_in_the_last_slot_of_a_failed_retrieval_excuses_it_on_the_fast_clock` | Every promise holds, and a retrieval is excused. | Exit status, violation counts and `model_digest` equal the virtual run's, there is exactly one violation, of availability, and a retrieval is excused. A live run now has the seeded retrievals, of which one falls between two partitions and fails on a 6 s round trip. The virtual engine of 0.5.0 reports that violation too. |
| `repeated_corruption_changes_each_byte_once` | Equal bytes after an interrupted fault | `repeated_corruption_loses_each_item_once`: an equal recovered state, for 8 seeds |
| `corrupt_disk_serves_nothing_wrong_and_heals_by_syncing` | | Unchanged, but the test inverts the bytes itself. |
| `outcomes_on_slow_disks_do_not_depend_on_microseconds_of_fsync_time`, `outcomes_under_packet_loss_do_not_depend_on_earlier_messages` | Expected to fail | `saturated_disks_give_the_virtual_rows` and `connections_that_packet_loss_overloads_give_the_virtual_rows` require equal rows for the same scenarios. |
| The scheduler's tests of gates, impacts and pauses, `deadline_holds_the_gate_*`, `pause_stops_the_process_*`, `impact_changes_the_hold_time_*`, `client_notification_outlasts_the_wait_for_a_proof` | | Deleted with their mechanisms. A seeded test requires that no message arrives within a granted horizon. The test of the limit on held messages moved to the model. |

## Faults and engines in 0.6.0

| Fault | Effect |
|---|---|
| `crash` | The process and its prover end at that instant, even inside a handler. Only the disk survives. Messages that the uplink has already scheduled still arrive. |
| `disk = "keep"` | Writes survive if their flush has been requested, even if it has not finished. |
| `disk = "drop-unsynced"` | All unsynced writes are lost, as in the modes below. If crashes overlap, those that stop the node decide this. |
| `disk = "stale"` | The chain loses its last 1 to 32 slots, and the disk loses all later data, votes included. |
| `disk = "corrupt"` | Up to four shards in custody are lost. Each of these is lost with probability 1/2: a suffix of the chain, the lock and the lease, the recent shards with their views, a builder's snapshot, and each shard and certificate of a coded snapshot. |
| `disk = "empty"` | Everything is lost. |
| `pause` | The node receives nothing until the pause ends. Its prover, its link and its disk keep working. |
| `clock-offset` | The clock steps. Timers that are already set keep their true time. |
| `disk-full` | The node stops at its next write, and restarts when the fault ends. |
| `slow-disk` | Every fsync takes `amount` longer. |

An engine implements the traits `Engine` and `Storage`, and passes each event to `Machine::handle_event`.

| | Virtual engine | Live node |
|---|---|---|
| Events | One queue for each worker thread | One queue in the node's process |
| Messages | They move between queues. | They pass the socket to the host's switch. |
| Durable data | In memory | The store, which is synced when the model completes a flush |
| Proofs | No work | The model waits until the CPU time has been burnt. |
| `crash` | The node is replaced. | The agent kills the process, and removes the same items from its store. |

`slotsim fuzz --engine live` checks that both give the same results.
