# Storage

## Problem

A validator flushes four times a slot, and 1,000 of them do so at the same instant on one ext4 disk. Two of those
flushes lie between a block and its vote certificate, and a third precedes the saved record, so their tail sets the time
to save. Disk use must stay near 3x the payload, shards of no-ops must go away, and a 300 MB store must reopen in a
fraction of a slot.

## How to make a batch durable

    cargo run -p slotsim-store --example flush_latency -- DIRECTORY 1000 12 store append zeroed direct redb store

1,000 threads, each with its own file, write the real batches of a 2 MB slot and are released together by a barrier.
32 cores, ext4 on a virtual disk, `opt-level = 2`. **The machine was busy with compilers (load average 200 to 550)**, and
there are only two runs, so differences below about 2x are noise. CPU is the writing thread's alone: it leaves out the
journal thread, which only the modes that change metadata use, and the store's background thread.

| Mode | Run | p50 ms | p99 ms | CPU a flush, us |
|---|---|---|---|---|
| Append, `fdatasync` | 1 | 7.0 | 220 | 463 |
| | 2 | 3.7 | 68 | 261 |
| `fallocate`, `fdatasync` | 1 | 3.8 | 92 | 327 |
| Zero-filled file, `fdatasync` | 1 | 3.1 | 54 | 161 |
| | 2 | 2.3 | 34 | 227 |
| Zero-filled file, `O_DIRECT` and `O_DSYNC` | 1 | 4.9 | 55 | 70 |
| | 2 | 3.2 | 56 | 302 |
| redb 3, one transaction a batch | 2 | 27.2 | 170 | 1,051 |
| The whole store (zero-filled log and archive) | 2, first | 4.9 | 43 | 348 |
| | 2, last | 6.3 | 47 | 356 |

Run 1 had 24 slots and reached its time limit before redb and the store. Run 2 had 12 slots, which is too short to
include a checkpoint. The store's CPU includes creating its archive files.

- Overwriting a zero-filled file had the lowest p99 in both runs, at a half and a quarter of appending. It changes no
  metadata, so the sync need not wait for a journal commit. `fallocate` still converts extents on the first write.
- `O_DIRECT` was the cheapest in one run and not in the other. It pads every batch to 4 KiB and some file systems refuse
  it, so it was not adopted. **It deserves a rerun on an idle machine**: at 4,000 flushes a slot, 100 us is 0.4
  core-seconds a slot. The change would be confined to `flusher.rs`.
- redb was several times worse than the zero-filled file on every figure.

## One log or a log and an archive

A single append-only log writes each shard once, but it is the slow mode above unless its whole length is zero-filled,
which writes the same bytes twice anyway. It also cannot free a no-op's 6 kB shard without compaction, since holes are
punched in 4 KiB blocks. This option was reasoned about and not built.

So blocks and shards are written twice and stored once: first to a 256 KiB log that is reused, then to an archive whose
syncs are batched about every 20 slots, off the slot path, and spread over slots by a per-node jitter.

Recovery replays *both* log files. That is what lets a checkpoint be written before the archive is synced, and it gives
a second checkpoint if one is corrupt.

Fixed-size chain entries would need no index, but a block's size depends on bitmaps that a Byzantine builder chooses,
and an entry that did not fit would stop every node. The index costs 12 bytes a slot.

## Reopening

A store of 50,000 slots with 2 MB payloads reopened in 55, 36 and 35 ms (mode `reopen`; warm page cache, same busy
machine). The work does not depend on the length of the chain: two log files, 4,096 chain entries, 256 shards and a few
syncs. The price is that older corruption is found later, by the scrub, and that a hole found in the chain costs a
running node a restart. Patching a hole from peers without a restart would need a new input to the core.

## Torn tail or corruption

Truncating at the first bad frame would discard up to 20 slots of intact shards for one flipped byte. Skipping every bad
frame would apply unsynced writes out of order. Each frame therefore carries the length that was synced when it was
appended: a gap below that length is corruption and is skipped, and any other gap is a torn tail. Corruption inside the
very last synced batch looks like a torn tail and loses the rest of that batch.

## What went wrong

The first test of disk use with a 200-slot retention found 1.22x the estimate. Rotation waits for the background sync,
so a fast writer makes a generation outgrow its file, and the file never shrank; and expired shards were deleted only
at checkpoints, not on opening. A log file is now truncated to its capacity when it is reused, and opening deletes
expired files.

## Writing, rewinding and damage in 0.6.0

Writes stay in memory until a flush appends them to the log. A commit also copies its blocks and their shards to the archive.
The log alternates between its two files, and each starts with the working set. A file is not overwritten until the archive holds its contents durably.
Repaired shards go straight to the archive.

Under `paced` and `fast`, a write waits up to 60 s for a full disk. After any failed write or sync, the node stops.

Nothing that depends on a write leaves its host before that write is durable. Under `--clock wall`, each flush therefore syncs its log.
Under `paced` and `fast`, a flush is instead copied to the ring file `hosts/INDEX/journal`, and one sync of that file serves all nodes.

The agent syncs the journal before a message goes to another host, before the checker reads an event, and before clients see a saved slot.
A node syncs it before it tells a client that its readiness has changed.

When the ring is half full, the agent syncs all logs and frees their records. While it is full, each node syncs its own log.

After a crash, the next agent restores the logs from the journal before it reads any store.
It erases every flush after the first lost one, and every event that depends on those. None of that had left the host.

A store's part of a checkpoint holds its working set, its snapshots, its missing shards, and a hash of all its writes. A checkpoint also syncs the log.

A replay changes no file of the store. It reads the archive as of the checkpoint, and writes to a temporary overlay. Clients and the checker keep reading the files.
At its end the store checks that the replay has passed the hash in the log, and only then writes what the files lack.

A marker file keeps retention from deleting the shards of a kept checkpoint. Before a `crash` fault damages the store, the agent preserves the archive in an undo directory.

A node that a fault stops leaves a *seal*, which is a hash of its working set and snapshots. If the store no longer matches it, a replay restores the store.

Opening a store applies both log files to the archive, and verifies its recent entries. Every read verifies its data, and a background scrub reads the rest from the device.
After a restart, a validator is not `ready` until the scrub has covered its shards.

The scrub makes separate passes over the slots in custody and over the older ones. In each of them, a node verifies 8 or more slots during one slot of the run.
Above 256 nodes they share a budget of 2,048, but each verifies at least 2. With 1,000 validators, a pass over 1,000 slots therefore takes 500 slots.

Under `paced` and `fast`, real damage is rebuilt or replayed, and the node never sees it. Without a replay, it has these results:

| Finding | Result |
|---|---|
| Invalid log bytes that were never synced | The log ends there. |
| Other invalid log bytes | Those writes are lost, and later ones are kept. |
| A corrupt shard or coded snapshot | The node restores it from its log or from its peers. |
| A corrupt chain entry | The node exits with status 5, and syncs again from the block before. |
| A corrupt snapshot of a builder | It is ignored. |
| A page that fails with `EIO` while its file has a readable one | It counts as corrupt. Any other read error stops the node. If that lasts, erase the node's `data` directory. |

A node that has lost flushed data prints the cause to its `stderr.log`, and counts as having lost its disk.
The store notes its durable log position in `flush-positions/`, outside its directory, and so detects an older copy of itself.

From 128 nodes on, a host keeps only 64 copies of each complete `chain` file. The stores link to these *bases* in `chain-bases/`, and keep only the entries that differ.
A copy of a run that does not preserve hard links is complete, but larger.

The bytes are from 300 slots of `slotsim run standard --clock fast`. The totals are the preflight's estimate for all 50,000 slots.

| Data | Bytes a node and slot | Full standard run |
|---|---|---|
| Chain | 540 before it is shared | 5 GB |
| Event log | 270 | 14 GB |
| Shards, without retention | 1/334 of each proven payload, plus 450 | 176 GB |
| Shards, with a retention of 1,000 slots and what a replay needs | | 6 GB |
| Logs and host journal | | 0.8 GB |
