# A failed sync of the archive was forgotten at the next start

**Found by** an independent test of storage, by a model.

**How it showed.** A thin-provisioned disk was full for 3 s at slot 150. After `resume` the run went on to slot 400, and after a clean reboot every node
restarted at slot 118 without the later payloads.

**Cause.** After a failed writeback Linux marks the pages clean and keeps them readable. Recovery skipped each logged value that it could read,
synced files without dirty pages, and reused the log.

**Fix.** Recovery first syncs each file and evicts it from the page cache, so it reads what the disk has. It also writes every logged value and its
index entry again in place. Rewriting alone would not cover repaired shards, which are in no log. Eviction alone is advisory, and skips a page that
the checker is reading. Appending new copies would have grown the archive at each start.

**Where else.** The eviction covers repaired and found shards, coded snapshots, and a log whose last flush failed. `resume` evicts `evidence.bin` before it
reads it. Event logs are not evicted, because the running checker may have read the cached frames. Such a log is cut short at the next reboot, as by a
power loss.

**Tests.** `recovery_writes_logged_shards_again_although_it_can_read_them`, and as root `failed_writeback_of_every_archive_loses_nothing_at_a_later_reboot`,
which erases synced bytes from the device under the page cache. The script passes.

**Cost.** A start writes up to two logs of data again, and reads from the disk what it used to find in the page cache.
