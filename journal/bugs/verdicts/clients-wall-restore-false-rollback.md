# Under `wall`, the restore of a host just after a save gave a false rollback

**Found by.** An independent test of the clients, by a model.

**Symptom.** A host was copied while finality stalled, killed within 0.2 s of the next save, and started from the copy. Its builder
"had reported slot 10 and restarted at slot 3 with an intact disk", and the run exited with 1. 0.6.0 has the bug too.

**Cause.** A host sent the versions of its stores every 250 ms, and its events every 100 ms. The checker could therefore know of a
flush that no supervisor had recorded, and the old store passed the validation. A validator's store could pass likewise, and then did
not count against the third.

**Fix.** On the wall clock, a host reads the versions after each batch of events and sends both together. The coordinator gives the
versions to its supervisor before it queues the events. The checker is unchanged, so it still reports a rollback from a store that
has passed the validation.

**Rejected.** Logging `DiskReplaced` at every restart of a host would have excused real rollbacks.

**What remains.** A flush after the last batch is in no event that the checker has, so it causes no false verdict, but its loss is not
counted. Preventing that needs a round trip before each signature, for which the wall clock cannot wait, and that was not built.
`copy_that_lacks_a_flush_after_the_last_recorded_version_counts_as_lost` shows the limit, and is expected to fail. By the code, a resumed
coordinator also drops the versions that arrive before its supervisor has started, and the next batch repeats them.

**Cost.** One small file is read for each node and batch, ten times a second. The batch has a new field, so hosts and coordinator need
the same version.

**Tests.** `store_that_is_older_than_the_gathered_events_counts_as_lost` failed while the coordinator's supervisor ignored the versions.
`batch_of_events_has_the_versions_of_the_stores` covers the host, and does not compile without the fix.
