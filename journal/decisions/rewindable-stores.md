# Stores that can be rewound

## Problem

A replay needs each store as of its checkpoint: a replayed `crash` must not find a later lock, and a replayed read must not find a later repair.
A restart from disk needs the opposite, everything that was flushed, also if the replay is killed or differs. Clients read the published records meanwhile.
Stores are not append-only. Disk faults remove chain suffixes and shards, a new sync writes the same blocks with other certificates, and retention deletes files.

## Options

Only the last was built. The others were rejected by reasoning, not by measurement.

| Option | Why, or why not |
|---|---|
| Copy or reflink each store at each checkpoint | A copy grows with the run, to 200 GB. ext4 has no reflinks. |
| Truncate the files to their lengths at the checkpoint, with an undo log for overwrites | The durable store is then older than what was confirmed, until the replay ends. Readers go back in time. A rebuild also appends old entries later, so a length means nothing. |
| A protocol time on every entry | It changes the format of 204 GB for the sake of the last 30 s. |
| An overlay over the untouched files | Chosen. |

The checkpoint's tip, start of custody and list of missing shards already say which archive entries existed. So additions need no undo data: the overlay masks them.
Only removals do, and there are two kinds.

- **Disk faults.** Copying the removed entries would take half a store for `corrupt`. Values are never overwritten, so a hard link and a copy of the index
  (48 KiB for 4,096 slots) preserve a file. The first undo directory after the checkpoint is the whole base, so no read goes through layers.
- **Retention.** I first planned to move expired files into a subdirectory. That is wrong: recovery applies the older log file, which can create a part of an expired
  file again, and moving that would replace the preserved one. One limit for the whole host fails too, because a node that was down has a much older start of custody.
  An empty marker file for each checkpoint, with that slot in its name, needs no message to the node. It also tells a copy from before the checkpoint.

The overlay's values are in an unnamed file. With four validators a shard has 1 MB, and 30 s of them would not fit in memory.

## Deviation from the design: no length or hash of an archive

The design gives each archive a length and a hash. Offsets and encodings differ after a rebuild, and checking a hash would read the whole archive.
The tip's id already covers the chain, and the commitments cover the shards. The checkpoint has a running hash of the logical writes instead, which the log also carries.
Validation reads the two log files and one chain entry. Whatever else is absent is found by a read or by the scrub, and rebuilt.

## Verifying a replay

The replay must pass the count and the hash at which the durable log ends. My first design ordered the positions by a number of disk faults, so that a difference
would show at once. A copy restored over a directory breaks that order. Requiring only that the position occurs is simpler, and the event log finds a difference early anyway.
Writes that a later `empty` fault erased are not compared, and neither is a log with corrupt frames.

## Real damage while a fault has a node down

Its restart would read the damaged log or snapshot, and the rows would change with no failure reported. A deleted snapshot leaves no sign at all.
The node therefore leaves a hash of what it holds in memory. A store that differs from this seal refuses to open, and the replay writes it again.

## Test

`tests/recovery/replay.rs` drives one store without failures, and another through checkpoints, rewinds in place, reopenings, lost unsynced data, restored copies and
interrupted replays. It compares every read after every step, and the bytes of all files across each replay. 100 seeds of 70 steps passed at the first attempt, in 206 s of CPU time.
That made me doubt the test, so I tried four mutants. It caught three: no undo directory, no mask for missing shards, and no removal at the end of a replay.
It missed retention that ignores the markers, which now has a test of its own. The suite keeps 30 seeds.
