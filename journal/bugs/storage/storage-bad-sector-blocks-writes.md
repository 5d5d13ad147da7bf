# A bad sector failed every write to its page

**Found by** an independent test of storage, by a model.

**How it showed.** With one unreadable page on btrfs, in the index of an archive file, every `resume` failed. One in a log ended the node whenever the log reached it.

**Cause.** The fix in `storage-bad-sector-stops-run.md` covered only reads. The kernel reads an uncached page before it writes a part of it.

**Fix.** After `EIO`, a write replaces the whole page, which needs no read. The rest of the page becomes zeros only if the reads confirm a bad sector by the existing rule.

**Where else.** An unreadable `identity` or `events.flushed` is truncated and written again. `unreadable_identity_and_flush_position_are_truncated_before_they_are_written` fails without either. The `drop-unsynced` disk mode still fails on a bad first page.

**Tests.** `write_replaces_only_a_confirmed_bad_sector`, which does not compile without the fix. The script passes for the shard index, the chain index and the log.

**Cost.** None without an error.
