# A live cluster starts from a state, and trusts no file

## Problem

A segment needs real node processes that begin at any slot, on a machine that has none of the run's files. In 0.7.0 a node could load a state only
for a replay, which runs on an overlay, compares itself with the existing store and event log, and applies crashes inside the process.
The prototype of segments used that request with an empty replay. It killed no process, had no node that was down at a boundary, and cost
29 core-seconds and 14 s for each segment of 1,000 validators.

## Options

Only the chosen ones were built, apart from the prototype's.

| Question | Option | Why, or why not |
|---|---|---|
| How a node gets its state | An empty replay (prototype) | It needs the overlay, undo markers and 11 syncs a node, all of which a recovery from a state is to delete. |
| | **A request that creates a new store** | `Store::create_from_state` refuses an existing directory, and writes one checkpoint. The regenerator supplies the rest. |
| Who runs the processes | The agent, with a stub of the supervisor | Its 49 fields are mostly generations, fences and replays. |
| | A separate harness (prototype) | It would be a second copy of the rules for kills, outages and the clock. |
| | **`LocalCluster`, on the agent's parts** | It shares `HostedNode`, the launcher, the outage records, the timeline, the guide and the watchdog, and adds only its loop. |
| How bulk values reach 1,040 nodes | Through the sockets | The states have 2.6 to 4.6 GB, of which 43 to 155 MB are distinct. |
| | Through the switch's mapping | The switch would hash each node's copy, and the mapping holds only 16 slots of payloads. |
| | **A sealed file in memory** | A node maps it, and keeps slices of it as its chunks. |
| Who hashes the end state | The task's process (prototype) | It collected and decoded every state: 3 s. |
| | **Each node** | It returns 90 bytes. All nodes take 0.25 s on 4 cores. The states themselves are fetched only on request. |
| A node that is down at the start | The task writes its store | That would be a second path. |
| | **A process loads it, closes the store and is killed** | It is the path of a crash in the slot's first instant. |
| Syncs | A flag in each store | A dozen call sites have no store at hand, and the event logs and secret files need it too. |
| | **A flag of the process** | `slotsim_files::disable_syncs`. A host agent that also keeps a durable log cannot use it, but its nodes can. |

## Details that were not obvious

- **Most crashes fall exactly on a boundary,** because both are at the start of a slot. A live node handles its crash one nanosecond early, so that the clock can wait for
  the kill, and would thus be saved after it. The clock's table now names the time of the save, and a crash at that time waits for the next task.
- **Messages in flight must return to the switch.** The guided schedule waits for each predicted arrival. The node decodes its state and sends them back,
  so the task's process never interprets the state of a running node.
- **A disk fault changes what a stopped node holds,** and the regenerator used to learn that at the node's next start. A node can stay down across the boundary,
  as under `disk-full` after a `stale` crash, so reading a closed store reports its extent too.
- **A node's standard error is a file in memory.** On a full disk a real file would lose the error that says so.
- **A node that waits for a shard keeps answering the switch.** When a bug of the regenerator found no recipe, no timeout ended the task. The cluster now asks the regenerator.

## Evidence

With 13 validators and every kind of node fault, 80 tasks of one slot, each from the real end state of the previous one, ended with the node hashes, the chain and the holdings of
one task of 80 slots. `crates/live/segments/tests/it/task.rs` keeps that comparison with tasks of four slots.

Each of the ten built-in scenarios ran with `--segment-slots 8` and as a sequential run with the same keys, with 7 to 24 validators and up to 110 slots. So did a scenario with every kind
of fault and one with every disk mode. No boundary was rejected and no task repeated. The rows, ids, roots, verdicts and `examined` counts were equal, with these exceptions:

- The two columns that measure the host. `wall_time_to_save_p99_ms` was also empty in up to 3% of the rows, because a block that is saved in a later segment has no wall time of its start there.
- The retrievals of the HTTP probe, of which segments had 61 to 93%. A task has no saved payload of its own in its first slots, and starts no download in its last.

The comparison first failed for `noop-run`, `byzantine.toml` and the scenario with every fault, on the regenerator's bug above.

## The fixed cost

`examples/task_phases.rs` of `slotsim-segments` runs one task from a planned boundary. These are tasks of one slot of `standard`, with 1,000 validators, on 4 cores of a machine with a
load average of 70 to 300, on ext4 without a journal and with `discard`. They include that slot, which takes about 4 core-seconds and 2 s.
Each row has three runs, made in turn. The noise is as large as the smaller gains.

| Build | Core-seconds | Wall seconds | Start, wall | Deletion, wall |
|---|---|---|---|---|
| The prototype (its report, 6 cores, without deletion) | 33 | 15.4 | 10 | |
| No overlay, no sync, no zero-filled logs, mapped values, hashes in the nodes | 14.1, 14.9, 15.3 | 10.6, 11.1, 12.3 | 2.6 to 4.0 | 3.9 to 4.3 |
| That, and the Ed25519 tables in huge pages | 11.2, 13.2, 13.6 | 9.0, 9.1, 9.9 | 1.9 to 2.8 | 2.6 to 3.8 |
| That, and spread directories | 13.1, 13.2, 15.1 | 8.4, 11.3, 12.4 | 2.7 to 3.1 | 2.2 to 5.4 |
| That, and no truncation of empty files | 12.7, 14.9, 15.5 | 8.2, 10.0, 10.9 | 3.0 to 3.4 | 1.7 to 3.4 |
| All three | 11.3, 12.2, 13.5 | 6.5, 8.8, 8.9 | 1.4 to 1.9 | 1.7 to 3.4 |
| And parallel deletion, and a guide that ends with the task (a later build) | 10.3, 10.6, 12.4 | 6.3, 7.6, 8.3 | 2.1 to 2.9 | 0.6 to 1.3 |

"That" is the second row. Its changes were built together, so they have no separate figures.

With the last build, tasks of five slots took 24.9, 27.5 and 28.1 core-seconds, and 14.1, 14.6 and 15.2 s. By the difference of the means, **the fixed cost is 7.2 core-seconds and 5.6 s**, including the deletion.
The target was 9.7 and 4.7. The wall time is from cores that other programs shared, and 2.4 s of it is the start, in which one template forks the nodes in turn.
A task of eight slots or more also ends with a batch of signatures, for an estimated 2 core-seconds.

- **Huge pages.** 27 of the template's 28 MB were the builders' Ed25519 tables, in 41 mappings of small pages. Every fork copied their page tables, and every exit cleared them.
- **Spread directories.** In a profile of consecutive tasks, 18% of all CPU time was `recently_deleted`: ext4 without a journal scans the recently freed inodes of a block group for each
  new one. The `TOPDIR` attribute sends each node's directory to another group. The table does not separate that gain from the noise.
- **Empty files.** After a truncation to 0, ext4 allocates and writes a file when it is closed, and its deletion then needs a discard.
- **Parallel deletion.** The same tree with written files took 14.4 and 17.8 s on one thread, and 1.8 and 1.2 s on 16, because each discard waits for the device.

I had expected the state's expansion to matter. It takes 0.6 s and 1.4 core-seconds, including the hash. Forking during the expansion would hide that wall time and save no CPU time, so it was not built.

## The cost of a slot

A task has no host journal, sync, flush position file, undo data, checkpoint or resource sampler. A shard is still written twice, to the log and to the archive. All `pwrite` calls of the validators take 55 of
3,400 core-ms a slot, so a store without its log would gain under 1%, and a killed node would no longer recover from the files that a real one has. The log stays.

The larger gain is in [deferred signatures](deferred-signatures.md).

## For a recovery from a state

`load_states`, `hash_running_nodes` and `export_running_nodes` need only a switch. Two things are missing for a failover: a process accepts a state only as its first request,
and `LocalCluster` has no fault commands or input log.
