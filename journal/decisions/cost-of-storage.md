# What the stores cost a slot, and the disk of the full run

## Problem

The full standard run had never been made. It needed 50 GB of disk with retention, the scrub caused all of its reads, and snapshots raised its memory to 24 GB.
Once the guided schedule removed the rounds, every wait for the disk would be a visible part of a slot.

All measurements here are from a machine with 32 cores and a load average of 200 to 430. Wall times on it vary by a factor of two or more, so the changes were chosen by
profiles, system call traces and counts. **Unless a line says otherwise, the gain of a single change in wall time was not measured.**

## The scrub

Each node verified 8 slots a slot in each of two cycles, whatever the size of the run. That took 0.21 to 0.26 of 4.4 core-seconds, and read 25 MB a slot.

| Option | Why, or why not |
|---|---|
| A budget in bytes a second | The time for a pass would depend on the run's speed. A fast run would then delete shards that it has never verified. |
| One scrub in the agent, file by file | It would verify only checksums, and the wall clock has no catalog that says which shards must exist. Not built. |
| 1,024 slots a slot for a host | With 1,000 nodes the cursor moves exactly as fast as retention, so it meets each shard only as it expires. |
| 2,048 slots a slot, and at least 2 for a node | Chosen. A step covers 64 slots, so a node wakes every 32 slots instead of every 8. |

In profiles of the first 120 slots, the stores' threads fell from 1.9% to 1.0% of the samples. That includes their syncs. A run of 290 slots read 6.5 MB a slot.

## Waits for the disk

I expected the bytes to matter, since a shard is written three times: to the journal, the log and the archive. A slot writes about 21 MB besides checkpoints, against a
roofline of 4 MB, and **that is unchanged**. But those writes happen in the background. A trace of four validators showed the larger cost, in the syncs on a node's own thread.

| Wait | How often in `standard` | Now |
|---|---|---|
| A rotation of the log synced the journal two or three times, and then the log: 4 to 42 ms | About 35 nodes a slot | The rotation waits for a slot in which the node's last flush is durable already. Its checkpoint goes through the journal. |
| Each write of a snapshot synced the journal | 40 nodes a slot for a shard, and all 1,000 in one slot for the certificate | It needs only the flushes from before the node issued it, which is a slot earlier. |
| A frozen view synced the journal and the event log | 8 nodes a slot | A thread does that, and the node waits for it only before its next vote. |

A journaled checkpoint needs an anchor, because recovery must not write it into a store of another timeline. Its record names the previous rotation, and the log is synced in the background
before the next one. So only the latest rotation can be missing. Logs four times as large would have made the waits rarer, but not removed them from any slot.

A profile also showed a thread that I had not suspected. The agent opened and read the flush position of every node in every slot, for 2.2% of all samples. The positions are now in the journal's
shared memory, and the thread no longer appears among the busy ones.

## Snapshots

The memory was not in use. The allocator kept each validator's 10 MB of coding buffers for up to 64 slots. A validator now releases them at once.
With that and the shared chunks, a run of 290 slots had at most 2.3 GB of private memory, and no rise at slot 128. Its slots 128 to 150 took a median of 0.35 s, against 0.28 s in the next 30.

A streaming encoder was rejected by an estimate. The shards are hashed whole but coded by columns, so it would still hold 5.8 of the 9.5 MB, and save about 0.5% of the CPU time.

## Checkpoints

| Cost | Change |
|---|---|
| Each node read its event log since the previous checkpoint, and opened the file again for each frame, while the clock held | It skips 128 entries at a time. |
| The agent hashed each shared payload once for each node that holds it, 2.5 GB in all | Clones of one allocation are recognized by their address. |
| The agent read the whole catalog twice | It reads only from the last complete MiB on. A failed copy still has it verify everything. |

On an idle machine, checkpoints then held the clock for 0.9 of 188 ms a slot. Their background work was not measured again.

## The disk

With a retention of 1,000 slots, the chains took 28 GB and the event logs 14 GB. The goal for everything is 30 GB.

| Option | Full run | Why, or why not |
|---|---|---|
| Delete the checked part of each event log | 36 GB | It misses the goal, and several readers start at the beginning of a log. |
| Also trim the chain entries | 33 GB | 400 of the 542 bytes are signatures and digests. |
| Take old blocks from the catalog | 22 GB | The catalog belongs to one build, and `check` must read a store without an agent. |
| Hard-link equal chain files | | One different certificate in 4,096 slots prevents it, and a fault of one node would change the others. |
| An immutable base for each of 64 groups, and each node's differences in its own file | Under 30 GB | Chosen. Removals and rebuilds write only the node's own file. |

The sizes are estimates. Real damage to a base now reaches about 16 nodes of a host instead of one, and is rebuilt like any other.

## A long run

A run of 4,700 slots had 132 validators, 3 builders, payloads of 10 kB and a retention of 1,000 slots. It passed its own check and `slotsim check`.
Every node's first chain file shrank from 1,885,208 to 49,160 bytes, so no entry differed from its base.

| | Slot 1,200 | Slot 2,400 | Slot 3,900 |
|---|---|---|---|
| Private memory of a validator, MB | 2.81 | 2.88 | 2.96 |
| Resident memory of the coordinator, MB | 50.6 | 51.2 | 51.8 |
| Resident memory of the agent between checkpoints, MB | 70.5 | 71.0 | 73.6 |

The nodes took 0.38 core-seconds a slot in the first thousand slots, and 0.39 in the fourth.

Some state still grows with the slots, by the sizes of its types. The catalog's index takes about 100 bytes a slot, and the reader of each event log 40 bytes a checkpoint.
Together that is under 20 MB in the full run. The replicated log is compacted, but the input log is in memory, and grows with the clients' transfers.

## Clients

Nearly every answer waited for a sync of the journal. A saved slot is now published only once it is durable, so only a change of readiness needs one.
Of 300 status requests to a running standard cluster, the median took 0.7 ms and the p99 5.0 ms.

A download opened a connection for each of 334 shards, on the API's one thread. At 800 Mbit/s that would be 33,000 connections a second. Persistent connections were rejected by an estimate:
a request still costs about 45 µs, and the node would hold 334 sockets. Instead all downloads ask the same validators, and the requests that wait for one of the 64 connections share it.
Three payloads are decoded at a time instead of one.

With 48 clients, one node served 59 payloads at 527 Mbit/s while the run continued, and at 743 Mbit/s while its clock waited. Those are single runs of a development build on the loaded machine.

### What 1,000 clients still cost

The goal is that they lengthen a slot by at most a quarter. **No idle machine has measured that,** and the CPU time makes it doubtful.
In one run of `scripts/benchmark.py plain clients --clock fast` on the loaded machine, the nodes took 3.1 core-seconds a slot without clients and 9.4 with them. All of the clients' checks held.
The clients pause in wall time, and those slots took over 2 s, so that is about 3 cores. Private memory rose from 2.0 to 8.7 GB. A validator now releases its buffers after a download too, which was not measured again.

Most of the CPU time probably goes to downloads that share nothing, because each is the only one on its node. 150 such downloads of 2 MB took 0.16 core-seconds each in all nodes together.
Only about a quarter of the serving node's part was decoding. The next step is to ask one peer for each slot for the whole payload, so that a host collects the shards of a popular payload once. It is not built.
