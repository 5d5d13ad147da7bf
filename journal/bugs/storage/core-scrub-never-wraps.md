# The scrub of a running node was slower than the chain

**Found by** an independent test of the protocol core, by a model.

**How it showed.** With the shard size of the standard run, corrupt shards stayed unnoticed for over 700 slots while their validators were `ready`. The documented
disk replacement then lost payloads.

**Cause.** The scrub verified 16 slots at each checkpoint, which came every 30 slots, and returned to slot 1 only at the tip.

**Fix.** The node's slots pace the scrub. A pass ends at the tip that it started with, and covers 8 slots in each slot, or as many more as finish it in
4,096 slots. A wall-clock rate would have fallen behind under `--clock fast`. A shorter bound costs in proportion: at 50,000 slots of the standard run
this one reads 13 shards a validator and slot.

**Where else.** Builders and chain entries have the same scrub. Under retention the slots in custody have their own pass. The store also confirmed a finding
through its open descriptor, so it took a deleted file for intact; it now opens the file again.

**Tests.** `scrub_finds_each_new_corruption_without_a_read_or_a_checkpoint`, with 1,000 validators and 1 MB payloads, and
`periodic_scrub_bounds_the_time_between_two_visits_of_a_growing_chain`, over 100,000 slots. The script passes: every payload is returned, and the run exits with 0.

**Cost.** 163 us of CPU time a validator and slot in three measurements of one store, with the standard run's sizes, 2,000 slots and cached files. That is
0.16 core-seconds a slot for 1,000 validators. Once the archive exceeds the page cache, each validator also reads about 32 kB a slot from the disk.
