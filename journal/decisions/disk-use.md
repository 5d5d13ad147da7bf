# The disk that no retention frees

## Problem

The full standard run needed 267 GB, and 92 GB with the shortest retention. Each of 1,040 nodes keeps its own chain and event log
for 50,000 slots, so every byte a slot costs 52 MB. The goals were 220 and 50 GB, which leaves about 830 bytes a slot for both.

## Measurements

Live runs of `standard --clock fast`, of 108 slots before and 300 after, as means over all nodes. The chain's figure includes its
index entry. Allocated blocks include the rounding of each file, which does not grow with the run.

| Bytes a node and slot | Before | Allocated | After | Allocated | Gain in the full run |
|---|---|---|---|---|---|
| Chain | 1,400 | 1,452 | 542 | 558 | 44.6 GB |
| Event log | 369 | 379 | 266 | 272 | 5.4 GB |

The later event log has one more entry a slot. The limit on searches described below came after that run, and adds about 4 bytes.
The whole run directory had 1.92 GB of allocated blocks. Extrapolated, the full run needs 43 GB besides its shards, which
take 176 GB if every slot is proven.

## Chain

The gain of each step is computed from the sizes of the fields.

| Step | Bytes saved |
|---|---|
| The parent's certificate is taken from the parent's entry. It was equal there in 103 of 103 blocks. | 230 |
| The three other aggregates omit their statements, which the block implies. | 140 |
| Their signers are run lengths in the order of the groups. They had 8 runs on average. | 350 |
| The proof keeps only its signature. The block and its parent's entry hold every field of the claim. | 176 |
| The parent's id, and 8 bytes of the block's own id, are added. | -44 |

About 450 of the remaining bytes are digests and signatures.

| Other option | Why not |
|---|---|
| General compression | zlib at level 9 over a whole chain file gave 688 bytes a slot, and loses random access. In the order of node ids, a bitmap looks random. |
| Entries that do not depend on the parent's | About 130 bytes more, or 7 GB, which misses both goals. Not built. |
| Keeping only some vote certificates | The API serves the certificate of every record. |

The dependency is one entry deep. A corrupt entry makes its child unreadable too, which costs nothing, since the tip falls below
the first hole anyway. The sync that follows rewrites both without certificates. Each later entry would then become unreadable in
turn, so a rewritten entry inherits the certificates of the one that it replaces.

The writer expands every compact entry and compares it with the block. If they differ, as after a faulty proposer's padded
bitmap, it stores the block whole. If runs are longer than the bitmap, as with a random third of the validators down, it stores the
bitmap, and the entry grows by up to 350 bytes.

## Event log

A node writes about six frames a slot. Version 1 spent 8 bytes on each frame's header, and LZ4 spends 3 on each match and ends
each block with literals. The new encoding stores the time as a difference, and an item as its difference from the previous item
of its kind. It knows no field of any event, so a new event needs no code in it. On one validator's log of the earlier run it gives
265 instead of 371 bytes a slot, of which 96 are three new digests.

## CPU time

The first version of each encoding was about three times as slow as the old one. The table has microseconds a node and slot, from
microbenchmarks on an overloaded host. Each is the range of three alternating measurements, which are each the best of at least 30.
A node uses about 7,000 microseconds a slot in all.

| Operation | Before | First version | Final |
|---|---|---|---|
| Write the events | 10.6 to 14.7 | 38.3 to 44.0 | 10.1 to 12.2 |
| Read the events | 2.8 to 4.9 | 3.7 to 4.4 | 3.4 to 4.8 |
| Commit a block | 10.9 to 11.5 | 32.3 to 35.0 | 15.7 to 17.2 |
| Read a block | 5.9 to 6.0 | 18.5 to 19.1 | 4.6 to 4.9 |

- The event encoder searched its history at every literal byte. It now searches at most three times for each literal, and only for
  what looks like a digest.
- Expanding signers inserted each one. It now inverts a precomputed set at each boundary of two runs. The benchmark's aggregates
  have one run, so real ones cost somewhat more.
- A read of a short value no longer asks for the file's length, which also saves a system call in each read of a shard.

No flush was added. Shards are unchanged: of their 3,525 bytes, only the 44 of the payload's id repeat the chain.
