# A failed sync of the archive was forgotten at the next start

**Found by** an independent test of storage, by a model.

**How it showed.** A thin-provisioned disk was full for 3 s at slot 150. After `resume` the run went on to slot 400, and after a clean reboot every node
restarted at slot 118 without the later payloads.

**Cause.** After a failed writeback Linux marks the pages clean and keeps them readable. Recovery skipped each logged value that it could read,
synced files without dirty pages, and reused the log.

**Fix.** Recovery first writes both logs again in place, and the index and unsynced end of each archive file, and syncs them. The replay also
rewrites every logged value that it finds. Appending new copies would have grown the archive at each start.

**A failed attempt.** The first fix evicted the files from the page cache, so that recovery would read what the disk has. The script passed twice, and
then failed in most runs on a loaded machine: every `resume` got `EIO` from the last page of `evidence.bin`. A small experiment on the same thin device
showed that an evicted page whose writeback had failed is unreadable until the next mount, and that a rewritten one is durable.

**Where else.** The rewrite covers repaired and found shards, coded snapshots, and a log whose last flush failed. `resume` rewrites `evidence.bin` and the
trace before it appends. Event logs are not rewritten: the next reboot cuts such a log short, as a power loss does.

**Tests.** `recovery_writes_logged_shards_again_although_it_can_read_them`, and as root `failed_writeback_of_every_archive_loses_nothing_at_a_later_reboot`,
which erases synced bytes from the device under the page cache. The script passes in 6 of 6 runs, with all five promises holding. As before,
Linux reports each earlier write error to one more sync, so `resume` fails several times before it succeeds.

**Cost.** A start writes about four logs of data, and `resume` writes `evidence.bin` and the trace once more.
