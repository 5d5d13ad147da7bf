# A wall-clock host whose disk had stalled counted as replaced

**Found by** a review of the storage fixes, by a model.

**How it showed.** By the code, a real rollback on such a host was excused.

**Cause.** The coordinator inferred a restored snapshot from an old time bound, and the wall clock passes its bound while the disk stalls.

**Fix.** The inference is gone. A store counts as lost only if its log ends before [a flush that the host has reported](../restored-copies/storage-undetected-file-system-snapshot.md).
A stalled disk completes no flush, so it reports none.

**Tests.** `stalled_disk_or_omitted_flush_is_no_loss` and `store_that_lacks_one_reported_flush_is_lost_once`, which do not compile without the fix.

**Cost.** See the linked entry.
