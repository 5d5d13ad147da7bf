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
