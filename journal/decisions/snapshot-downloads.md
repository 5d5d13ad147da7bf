# Snapshots on slow links, and without retention

## Problem

In 0.3.0 a snapshot was one message of 1.6 MB, and a validator that did not have it at the next deadline asked again. At
1 Mbit/s it takes 12.8 s of a 12 s slot. With 16 validators, a retention of 32 and 400 slots, the run sent 12.2 GB, against
0.52 GB without retention, and its summary did not mention snapshots.

Three more transfers assumed that 1.6 MB take less than a slot:

- A builder's download from another builder asked for the head's state, which changes every slot.
- A rebuild from shards asked every validator three times and gave up within about a slot, with the shards that it had.
- A validator that asked a rebuilder for its shard went on to the next rebuilder after one slot.

Without retention there were no snapshots. Builders that all lost their disks replayed the chain at 24 payloads a slot, which
stalled finality for 170 slots after 4,000 slots of history.

## Options for the download

Only the last was built.

| Option | Why not |
|---|---|
| A timeout from the link's rate | Nodes know uplinks only. A slow downlink, packet loss or a builder's busy uplink gives the same fault. |
| Exponential backoff on the whole message | A withholding builder then costs the longest timeout, and a link drops what queues behind the message for more than a slot. |
| Unverified chunks from one builder | A timeout must discard them, since the blame for a wrong root would be unclear. A builder that sends one chunk a slot holds the validator. |
| **Pages that verify against the state root, four requested at a time** | Chosen. The root already was a Merkle root of 64 KiB pages, so no root changes. |

A page carries all 25 leaf hashes and not a path, because a path does not bind the number of pages. That costs 1.3%. The tree
is padded with zero hashes, so a list that contains one must be refused.

The timeout doubles only when a page arrives twice, which shows that the link is slow and the builder is not silent.

A download can also outlast the interval K. If slow validators merely finished what they had started, each would go on with
another snapshot, and no quorum might hold the same one. Snapshot number i therefore stays open for as many intervals as the
largest power of two that divides i. All slow validators then complete the same ones, and builders keep at most six states.

## Options without retention

| Option | Why not |
|---|---|
| A faster replay alone | The stall still grows with the history. |
| **A snapshot every 256 slots, and a faster replay** | Chosen. |

At the old rate of 9 payloads a slot under 0.1% packet loss, 256 payloads alone take 28 slots. The replay now retrieves 3 to 14
payloads at a time, as many as two thirds of what it executed in a slot, so slow links keep the old window.

## Measurements

Virtual engine, one run each, 400 slots, a retention of 32. The snapshots themselves are 40 MB a validator.

| Validators | Links | Payload | Traffic before | After |
|---|---|---|---|---|
| 16 | 1 Mbit/s | 50 kB | 12.21 GB | 1.14 GB |
| 16 | 200 kbit/s | 5 kB | 8.98 GB | 0.74 GB |
| 7 | 50 kbit/s | 1 kB | 3.98 GB | 0.27 GB |
| 7 | 10 Mbit/s up, 100 kbit/s down | 1 kB | 3.97 GB | 0.38 GB |
| 40 | 1 Mbit/s, builders 2 Mbit/s | 20 kB | 16.92 GB | 2.61 GB |
| 30 | Default, 5% packet loss | 5 kB | 2.17 GB | 1.28 GB |

Empty slots after all builders lose their disks. Except in the first row, the loss is within 65 slots after a snapshot block,
in most rows before its certificate, which gives the longest replay.

| Validators, builders | Setting | Slot of the loss | Before | After |
|---|---|---|---|---|
| 50, 4 | | 4,000 | 170 | 4 |
| 50, 4 | 0.1% packet loss | 780 | 75 | 3 |
| 50, 4 | 0.1% packet loss, 2 MB payloads | 780 | 120 | 4 |
| 4, 1 | 2 MB payloads | 770 | 33 | 6 |
| 7, 40 | | 769 | 121 | 1 |
| 1,000, 40 | | 536 | 25 | 3 |
| 1,000, 1 | | 575 | 26 | 5 |
| 16, 2 | 1 Mbit/s, 50 kB payloads | 775 | 28 | 5 |
| 16, 2 | The same, with a retention of 32 | 300 | 42 | 2 |

A fault-free run of 1,000 validators and 1,030 slots sends 1,117.1 instead of 1,111.7 GB, and 27.65 instead of 27.48 million
messages. Its time to save stays 44.0 ms at p50 and 85.0 ms at p99. On an overloaded host, three pairs of virtual runs took 21.9,
18.3 and 19.1 ms of CPU time a slot against 19.9, 18.0 and 20.6 before, so any cost is within that noise. In a live run of 100
validators, their mean memory rose from about 7.5 to 14.1 MB after the snapshot, and was 8.9 MB 40 slots later.

## Wrong guess: a shard may travel whole

The figures above are from a version that sent each shard of a snapshot as one message, with timeouts from the uplinks. With 7
validators at 50 kbit/s a shard occupies an uplink for 7 slots. When both builders lost their disks, the queues dropped a client's
retrieval, which violated availability, and five such runs stalled for 26 to 32 slots. Each row adds one change.

| Change | Those five stalls | 4 validators at 200 kbit/s, 40 builders |
|---|---|---|
| Shards travel in background parts that the slower uplink sends in a fraction of a slot | 22 to 42, no violation | No recovery in 108 slots, as in 0.3.0 |
| On slow links one builder rebuilds first, then two more, then four | 24 to 32 | The same |
| A response to a sync request has no more blocks than the uplink sends in half its timeout | 17 to 18 | 96 |

The chain's sync had the same fault as the snapshots: 128 blocks took longer than their timeout. At the default rates the last
two changes have no effect.

## What remains

- A builder with an empty disk still downloads every block before it bids. With 7 to 10 validators on default links, the whole stall
  is 5 slots after 50,000 slots of history, 10 with 0.1% packet loss, and 13 after 200,000 slots.
- With builders on 400 kbit/s and 16 validators on 300 kbit/s, a builder needs 21 slots for one snapshot, and its uplink is
  always busy. Traffic falls from 8.9 to 1.45 GB, but payloads exceed the delay bound in 43 of 400 slots, and in none before.
- If every builder withholds snapshots for a long time and then all lose their disks, the replay covers that whole time.
- At 50 kbit/s, two of 7 validators that lose their disks cost 8 to 21 empty slots in three runs, against 4 to 8 in 0.3.0.
  At 200 kbit/s and 1 Mbit/s the versions are within one slot of each other.
