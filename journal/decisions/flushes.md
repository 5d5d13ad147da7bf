# Fewer flushes

## Problem

A validator flushed four times a slot: before its prevote, its vote, its saved record and its observation. In 0.3.0 `fdatasync` took 16% of the
CPU time of `standard`, and the disk's flush rate was the limit once the cores were busy.

## What each flush protects

| Flush | Protects | Replacement |
|---|---|---|
| Prevote | One prevote a slot, also after a restart with a wrong clock; the parent's shard | A lease (V7). The shard is in an earlier flush. |
| Vote | The lock | None |
| Record | What a client has seen | The durable locks of Q validators, and R1 |
| Deadline | The frozen view and its proof | None that keeps "a timely proof is never dropped" |

**The lease** reuses the field of the last prevoted slot, so a disk of 0.3.0 holds a valid one. It reaches one slot ahead, which is R1's margin
anyway, so no restart takes longer. Only a vote extends it ahead, because a quorum has then confirmed the slot. A deadline that did so would let
a clock that is hours ahead silence the node for hours after its next restart.

**The record** precedes its flush only at a validator that has voted for the block. Its disk then lacks at most one vote certificate. The checker
allows exactly that loss, and still requires the records again before the node is caught up. Builders flush as before.

## Counts

Flushes a slot in `standard` without faults, at 1,000 validators and 40 builders, counted from the nodes' outputs over 40 slots.

| Rules | Flushes |
|---|---|
| 0.3.0 ([view-merge-delay.md](view-merge-delay.md)) | 4,040 |
| With the lease and the early record, which save 1,000 each (the default) | 2,040 |
| Also without the deadline's flush (`on-demand-volatile`) | 1,071 |

In the last row, 31 validators a slot get their shard after their vote and flush it before the next prevote.

Live runs of 26 slots with 256 validators and 10 builders, on 32 cores with a load average near 200. Two runs each, start-up included.
The CPU time differs more between runs than between modes, so these runs give no figure for the gain.

| `protocol.observations` | Core-seconds a slot | Voluntary context switches |
|---|---|---|
| `always` | 1.39, 1.59 | 272,000, 250,000 |
| `on-demand` | 1.39, 1.51 | 254,000, 239,000 |
| `on-demand-volatile` | 1.47, 1.45 | 233,000, 211,000 |

## Why one flush is not the default

The first version had one flush, on the guess that an unsigned view needs no disk. The vote's flush is about 30 ms into the slot and the proof
arrives after about 190 ms, so no single flush holds both the lock and the view. If every validator crashes between the deadline and the next
vote, all views become `late`, and an honest block that all had on time becomes a no-op. The model finds that (below). It also failed two restart
tests, 4 of 600 fuzz seeds and 3 regression cases. Making it the default would have needed a new excuse in the checker, so it is an option, and
the checker reports its violations.

Two other ways to one flush were not built. A vote that waits for the proof would raise the time to save from 44 ms to over 200. A lease on the
lock would let a whole cluster forget a block that a builder has committed.

## The cost of one flush

1,000 threads each wrote 5,000 bytes to a zero-filled file of their own, 16 times in step. The ranges are of four alternating runs, with a load
average above 200.

| System calls | CPU a flush, us | Wall time a round, ms |
|---|---|---|
| `fstat`, `pwrite`, `fdatasync`, `pwrite` of a marker (0.3.0) | 173 to 197 | 95 to 132 |
| **`pwrite`, `fdatasync`** | 154 to 166 | 92 to 137 |
| `pwritev2` with `RWF_DSYNC` | 147 to 174 | 103 to 137 |
| `pwrite` with `O_DIRECT` and `O_DSYNC` | 182 to 229 | 80 to 109 |
| Three `pwrite`, `fdatasync` and the marker, so that a killed process loses nothing | 169 to 194 | 100 to 128 |

`O_DIRECT` had the least wall time in three of the four runs and the most CPU time in three. It needs an idle machine to decide.
The marker served only the `drop-unsynced` fault, which needs none, because a frame reaches the file only in the flush that syncs it.
The virtual engine used to keep all unflushed writes of a crashed process, and now loses those that the live store loses.

## The model

A copy of the exhaustive model gained unflushed views, shards and locks, crashes of single validators, and omitted observations. It never assumed
that a node keeps a vote certificate, so its agreement check covers the early record. Its clocks are in step, so it says nothing about the lease,
which rests on the fuzzer's clock steps and on the mutant `v7-lease`.

| Scenario | Result | States |
|---|---|---|
| N = 4 with a Byzantine validator; N = 3; N = 5 | No violation | 5,048,607; 4,771,554; 3,733,937 |
| Disk faults; rolling wipes; single crashes | No violation | 16,618,298; 4,208,499; 390,060 |
| No flush of the shard before a prevote | A lost payload | 6,773 |
| No flush of the lock before a vote | A fork | 9,815,910 |
| `on-demand-volatile` | A timely proof is dropped | 205,910 |
| `on-demand-volatile`, if a lost view counts as a fault | No violation | 6,704,216 |
| The 16 earlier mutations and findings | The same violations | |

The live `power-loss` case passes with 100 validators and 100 clients, and validators sign 3 slots after each restart.
