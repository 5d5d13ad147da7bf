# Rebuilding stores outside the model

[Regeneration](regeneration.md) has replaced the decoding from other stores. The catalog and the writer that this entry describes remain.

## Problem

A replay must give a lost host's nodes exactly the disks that they had at the checkpoint. Their archives are too large for a checkpoint: 200 GB in the standard run.
Real damage had to stop reaching the protocol too. A failover also read every shard in custody before it began.

## Where the chain comes from

The first guess was to copy the chain from any peer, since blocks are hash-linked. Reading the virtual engine's disk showed that this is wrong.
A node stores a vote certificate only with the last block of each commit, so a node that has synced has fewer certificates than its peers. Late votes
can also give one block two certificates. The model sees both differences: a sync commits up to the served certificate, and `stale` and `corrupt` truncate to one.
A variant can exist only on the lost host, for example after its proposer has crashed.

Only the last option was built. The sizes of the others are computed for 1,000 nodes and 50,000 slots.

| Option | Why, or why not |
|---|---|
| Each node's checkpoint has its own certificates | 3 GB or more |
| Each node keeps a hash for each slot, and searches its peers | 400 MB, and it fails if no peer has the variant |
| Each node records only its unusual certificates | A node cannot know what its peers hold |
| The agent reads the new chain entries at each checkpoint | It cannot restore what was damaged since the last one |
| Nodes report each change to a *catalog* of their host | Each distinct entry is stored once: 1,154 bytes a slot at 1,000 validators, 815 at 100 |

A report is one datagram, and a query first drains the queue, so no acknowledgement is needed. The agent's threads for both took 0.5% of the CPU samples of a
`fast` run with 100 validators (one `perf` profile). The nodes' share was not measured. The entries are in an append-only file, and only their offsets are in memory.
A checkpoint copies only the new part of that file, but still reads all of it to verify it.

The catalog also knows which shards each node lacks. That tells real damage from injected damage, and gives the supervisor the payloads that lost nodes held.

## Files of another timeline

Such a file has valid checksums. The first design verified only the last block of each `chain` file, which covers its ancestors. A test disproved it at once:
after the file was overwritten in place, the node appended its next block, and the file passed. Now each read compares the block's id with a file of
8 bytes a slot that all nodes of the host share. A shard is compared with its payload's id.

## Who writes the files

If each node fetched its own shards, a payload would be decoded once for each node, and a node that is down would never finish. So the agent writes them, under
`flock`. It writes nothing during a replay, because the files are then ahead of the catalog. A read does not wait for the write: it gets its data from the agent.

A later `empty` fault could destroy the last real shards of a payload while the model still counts the unrebuilt ones. Counting again before each fault would
be exact. Waiting for every host's rebuild is simpler, and costs only wall time. Retention waits in the same way.

A node that has been down for longer than the retention holds shards that everyone else has deleted. The first version skipped them, on the guess that nobody
reads them. One crashed builder confirmed that. A builder that lost its disk on the minority side of a long partition disproved it, and the run stopped.
Holding retention at the slowest node would let one dead node fill the disks. So hosts exchange the slots that their validators have in custody, now and in each
kept checkpoint, and a store keeps the files that overlap those. A lagging group costs at most one more retention period of disk space, which the preflight does not count.

## Speed

`rebuild_speed` rebuilds every sixth store of a real run and compares the result with the originals. That is the share of one survivor when one of three hosts is lost.
It reads local files from the page cache, so it measures no network. Each figure is CPU time for a payload of about 1 MB, on 3 cores of a machine with a load of 150 to 300.

| Validators, stores | Build | Three encodings (ms) | One encoding (ms) | Roofline (ms) |
|---|---|---|---|---|
| 100, 24 | dev, alternating | 8.9, 8.9, 8.4 | 7.9, 7.4, 7.4 | |
| 100, 24 | release, one run | | 8.0 | 4.7 |
| 1,000, 168 | dev, alternating | 28, 28, 24 | 22, 25, 22 | |
| 1,000, 168 | release | | 21, 22, 25 | 8.9, 9.0, 6.7 |

The roofline is decoding, encoding and hashing alone, which the Merkle paths require. At first the backend discarded the shards that it had just verified,
and encoded them twice more. The remaining factor of 2.4 to 3.7 is mostly kernel time: five system calls for each shard and chain entry, and the creation of
files in this short run. Batching the writes was not tried, because the clock does not wait for them. Extrapolated, a host rebuilds the full standard run in
1,100 core-seconds, or 70 s on 16 cores.

The count read 1,000 stores of that run in 24 ms. It reads 49 kB of each store for every 4,096 slots, whatever the payloads' size.

## Trials

Nine runs of 13 validators lost a host or four stores after 150 slots. During the rebuild they then got Ctrl-C, a kill of every process, the loss of a second host,
disk faults, the end of the run, or downloads from a moved node. Each ended with exit status 0, no unrebuilt store and the digest of a virtual run.
The disk faults and the end came eight slots after the loss, and no trial confirmed that the rebuild was still running then.

## Limits and speed in 0.6.0

A host rebuilds the archive of a lost store. It also rebuilds an archive file that is corrupt, deleted or from
another timeline, and lists that as `store-damage`. Neither changes a row.

The chain comes from the host's *catalog*, which records what each node holds and is part of every checkpoint. Shards are decoded from the files
of the other validators, also of those that a fault has down or cut off. The clock waits only for the entries that a node reads.

The rest is written in the background. Until then the node is not `ready`, and a lost store has the file `unrebuilt`. Records and downloads work
meanwhile. Retention, a `crash` that damages a disk, and the end of the run wait for the rebuild.

The run stops if too few shards of a needed payload remain, unless a replay from the last checkpoint writes them again. Under retention, all validators therefore keep the expired shards
of the slots that a lagging validator still has in custody.

A rebuild of 168 of 1,000 stores takes 21 to 25 ms of CPU time for each payload of the standard workload, and uses up to half of the cores.
This was measured on a busy AMD Zen 5 machine, with a finished live run of 120 slots in `out`:

```text
cargo run --release -p slotsim-agent --example rebuild_speed -- out 6
```
