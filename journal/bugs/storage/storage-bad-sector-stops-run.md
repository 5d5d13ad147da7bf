# One bad sector stopped the run

**Found by** an independent test of storage, by a model.

**How it showed.** Reads of one page of a shard file failed with `EIO`. The validator exited five times, and every `resume` failed.

**Cause.** Every read error was fatal, and each start read the same page.

**Fix.** A bad sector is read as zeros, so the checksums report it as corruption. Treating every `EIO` in that way would be worse than the bug: the nodes
of a host share a disk, and a short outage of it would move every tip back to genesis. A page therefore counts as bad only after it has failed three
more times, each after a successful uncached read of the first or last page of its file.

**Where else.** Chain entries, coded snapshots, both logs and a builder's snapshot are read in the same way. A write to a bad sector that fails still stops the node,
as does a file that is wholly unreadable. The manual names the remedy.

**Tests.** The three tests of `bad_sector.rs`, which do not compile without the fix. The script passes, also for a shard that only the scrub reads.

**Cost.** None without a read error.
