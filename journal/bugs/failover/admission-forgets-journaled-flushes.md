# A store that was restored after an admission could lack flushes and count as valid

Found by a reading of 266581f5, by a model. No run has shown it.

**Cause.** After a power loss, the last flushes of a store can be in the host journal alone. Its flush position and the recorded versions lag behind them.
An admission-only generation replaces the journal and lists no loss. If a store was absent or an old copy at that time, and the restart was refused, the
operator could restore it. Nothing then showed that it lacked those flushes.

**Fix.** Before such a generation replaces the journal, the host durably raises the flush position of each invalid store to its last flush in that journal.
A restored store whose log ends earlier counts as damaged, and a complete one stays valid. No format changed.

**Cost.** One more read of each store at such an admission. The flushes themselves are not kept, so the store is lost although the journal could have completed it.

**Tests.** `store_that_is_restored_after_the_deletion_of_the_journal_shows_whether_it_lacks_a_flush` and `admission_preserves_the_flush_position_of_an_absent_store`
failed without the fix. `only_the_absent_one_of_the_moved_stores_is_lost_if_their_host_restarts_after_the_difference` now deletes the journal too, because the
preserved position would hide a wrong stamp from it.
