# Intact shards behind a damaged chain were reported as lost payloads

**Found by.** An independent test of storage, by a model.

**Symptom.** After `disk = "corrupt"` on three of four validators, a live run reported 120 lost payloads and exited with 1. Their shards were intact, and
the payloads were served.

**Cause.** A restarted validator can repair shards before the audit reads its disk, so the checker discounts those above its chain. That is right for `empty`
and `stale`. A hole in the chain moves the tip back and keeps every shard.

**Fix.** A store that has lost data logs the highest slot for which it still has a shard, before the node starts. The checker discounts only later shards.
It still reads the earlier ones from the disk.

**Where else.** A flipped bit in a chain file, a corrupt checkpoint and restored log files take the same path. The virtual engine's disks delete those shards,
so its verdict was right.

**Tests.** `shards_that_outlast_a_damaged_chain_keep_only_their_own_payloads`, whose first case is the old input and the real loss, and
`opening_names_a_lost_shard_once_and_the_shards_that_outlast_their_chain`. They do not compile without the fix. The script passes, also with flipped bits.

**Cost.** A further kind of entry in the event log and the evidence, and one lookup for each lost slot at such a start.
