# Saving and replaying a live node

## Problem

A restarted node was visible to the protocol, so every killed process changed rows. A replay needs each node's whole state at one time, and must not take away
what clients can already read. No live checkpoint had been built.

The rejected options below were rejected by reasoning. Only the chosen ones were built.

## Getting the state out of the process

| Option | Assessment |
|---|---|
| Each node writes a file, and files of large values that are named by their hashes | Over 1,000 files to sync for each checkpoint. A full disk would fail a node. |
| Each node sends its whole state through the switch | Up to 3.2 GB pass the sockets, of which under a tenth is distinct. |
| **It sends the hashes of its large values, and the agent asks for those that it lacks** | One more round trip. Nodes touch no checkpoint file. |

Messages in flight stay in the switch, and the agent copies them into their recipient's part. Delivering them early would have been simpler, but a node that
crashes and restarts before their arrival would lose them. On several hosts, a message can still wait for its shared data at the barrier, so the copy waits for that.

A live node handles a crash one nanosecond early, before the agent kills it. A checkpoint therefore never falls on a node action.

## The event log

| Option | Assessment |
|---|---|
| Keep the log, and append only what it lacks | This was my first design. Traffic entries and catch-up times depend on how grants were cut, so each kind needed its own rule against duplicates. |
| Truncate it at the checkpoint | A restart from the disks after a failed replay would lack events. |
| **Collect the entries in memory, compare the events, and replace the end of the file on success** | The checker reads no log during a replay. |

A part needs no offset or hash of the log. Each checkpoint starts a segment, and a search from the end of the file finds it by its time. The same code therefore
serves an intact log, a shortened one and a missing one. The part holds only the entries that a busy core has logged for later times.

## The switch

Every generation now starts with a rewound clock. The bridge drops the frames of earlier generations. Its older rules for carrying messages
into the next generation are now unused, and remain to be deleted. A node may still be in a grant of the old generation, so the switch numbers the grants' epochs and drops that report.

## Cost

The release build ran `standard` with 1,000 validators and 40 builders under `fast`, on 32 cores with a load average of 240 to 410. A script read the CPU time of
10 validators and 6 builders while the clock held. The table covers 10 checkpoints of one run, in slots 3 to 21.

| Figure for one checkpoint | Range |
|---|---|
| CPU time of a validator | 1.3 to 2.3 ms |
| CPU time of a builder | 6 to 19 ms |
| All nodes, extrapolated | 1.6 to 3.0 core-seconds |
| Wall time for which the clock held | 0.56 to 1.46 s |

[The estimate](checkpoints-and-forks.md) from one address space was 0.9 core-seconds. A validator's profile shows BLAKE3 and the hash of the saver's own table, in a
ratio of about two to one.

After this measurement, a built payload stopped saving its recovery shards and copying the rest. Its saved bytes are a third of what they were. I did not measure the time that this gains.

## Clients

One run of the development build had 40 validators under `paced` on three cores of that machine, and two killed nodes. The replays took 4.1 and 5.9 s. Every request to a survivor
got status 200, and no `saved_slot` or `ready` went back. [The independent check](verification-of-replay.md) measures 1,000 validators.

| Request | Count, usual and in replays | p99 in ms, usual and in replays |
|---|---|---|
| Status | 5,340 and 1,575 | 5.6 and 5.5 |
| Record | 5,360 and 1,575 | 4.5 and 5.1 |
| Download | 61 and 19 | 70 and 45 |

At first a new process gave no shard before its first status. If most processes were killed, downloads would then have waited for the whole replay. It now gives the shards
that it has, and denies none.

## Sockets in a host's directory

Python's `copytree` failed on `transfers/commit.sock`. An abstract socket has no file permissions, and a temporary directory outlives a killed process. The agent now unlinks each
socket after binding it, and clients reach it through the agent's descriptor in `/proc`. `control/fault.sock` is unchanged, because a copied path would send a command to the original run.

## Replaced tests

| Test | Before | Now |
|---|---|---|
| `acknowledged_transfer_survives_a_killed_run` | The input log records a failure. | The run is undisturbed. |
| `validator_serves_a_shard_of_its_log_*` | No shard before the first status | No denial before the first status |
| `generated_transfers_are_skewed_and_each_executes_once` | Every transfer of a no-op recurs. | [All but the last](../bugs/transfers/transfer-decides-equal-roots.md) recur. |

## A node's part and its replay in 0.6.0

On the protocol clock, the machine model decides every timestamp (`src/modelled/`). A handler's modelled work can end after the bound. The node
then waits for a later bound, so that no fault command takes effect during work that it has done.

While the clock holds at a checkpoint, the agent collects each node's *part* through the switch (`src/recovery/`). A part holds the machine with its process, the pending
events, the messages in flight and the store's checkpoint. A node first sends the hashes of its large values, so each distinct value reaches the agent once. Any host can load a part.

| During a replay | Behaviour |
|---|---|
| Process | A surviving process loads its part in place. A `crash` or `disk-full` fault stops the node without ending the process. |
| Store and event log | They stay unchanged until the replay ends. The node compares its writes and events with them. |
| API of a survivor | It serves what it had published, and takes transfers. It follows the faults at the end of the replay. |
| API of a new process | It answers clients with `not_ready`, and gives other nodes the shards that it has. |

No node publishes a new state until every node has finished the replay.

The log holds the node's events and measurements, each with its true time. The type `Measurement` of the crate `recording` documents the latter.

Events are written before the messages and API answers that follow from them, so a killed node has sent nothing that its log lacks. Most nodes do not sync the log,
so a loss of power can cut it short. A replay writes the entries since its checkpoint again.

The log consists of checksummed frames, which `EventLogReader` follows while the file grows. Each process and each checkpoint starts a *segment*. A corrupt frame makes the
rest of its segment unreadable.
