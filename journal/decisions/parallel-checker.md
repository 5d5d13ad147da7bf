# The checker reads file by file, and on several threads

**Problem.** The live checker ran on one thread. A profile of `standard` showed about 65 ms of CPU time a slot, which would limit a run whose
slots take 100 ms. A quarter of that opened and read one file for each of 1,000 shards. The final check and `check` did the same for every
payload again, and `check` then rebuilt one payload at a time.

**Roofline.** `check` must read every shard and chain entry once. 32 processes of `cat` read the 1.08 GB of a run of 250 slots from a cold cache
in 1.4 to 1.7 s.

**Options.**

- *A cache of open files* needs a descriptor for each node, and holds expired files. It would not make the rebuilds parallel. Not built.
- *Batches of payloads.* `Stores::list_holders` reads each store once for up to 64 MiB of payloads, so that the kernel reads ahead. Each
  payload of the batch is then rebuilt on its own thread, from shards that are in the page cache. Only the execution stays serial. The limit
  bounds the memory, and keeps a host's answer inside the timeout of a request. Chosen.
- *The check of each slot* reads the event logs and the shards on the thread pool, except on the wall clock, where it would delay the nodes.
  The events are sorted into batches by up to 32 collectors. A node always has the same one, because a collector keeps each node's order. The
  digest of a slot's events uses XXH3 instead of BLAKE3, since it only detects a replay that differs.

**Result.** 14d5e67a against 4d5037a0 on 32 idle cores without IFMA, for `standard` with 250 slots. These are three alternating runs each.

| | Before | After |
|---|---|---|
| `check`, cold cache | 5.8, 6.0, 6.6 s | 2.7, 2.8, 3.1 s |
| `check`, warm cache | 4.6, 4.9, 5.1 s | 1.5, 1.6, 1.7 s |
| Its CPU time, cold | 16.7 to 18.0 s | 9.3 to 10.0 s |

A cold `check` thus takes 1.9 times as long as `cat`. The rest is serial, and does not overlap the reads: the recording's signatures, and the
execution of the payloads. The two runs that made the data took 620 and 532 ms a slot. Those are single runs, so they show no gain.
