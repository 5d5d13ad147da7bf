# The scrub read the page cache and not the disk

Found by an independent test of storage, by a model.

**Symptom.** Three of four validators stayed `ready` after a bit of one shard had flipped on each device. The payload was lost once the cache was evicted.

**Cause.** Buffered reads never reach the device while the archive fits in memory.

**Fix.** Recovery and the start of each pass evict the archive's clean pages. The pass reads them again, so the cache does not stay cold.

**Where else.** This covers chain entries, coded snapshots and latent bad sectors. The checker reads what the nodes can read, which includes the cache.

**Test.** As root, `scrub_evicts_a_shard_that_is_intact_only_in_the_page_cache`. The script passes.

**Cost.** Each pass reads the archive from the device. The effect on the speed of a standard run was not measured.
