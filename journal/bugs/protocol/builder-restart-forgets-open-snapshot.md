# A restarted builder did not serve the open snapshot

**Found by.** An independent test of recent fixes, by a model. Version 0.4.0 has the bug too.

**Symptom.** If all builders restarted, as in `resume`, before Q validators had downloaded a snapshot, that snapshot got no certificate. Deletion under `custody_retention_slots` was then one
interval late. With 7 validators, one builder and K = 16, a restart of all nodes in any of the three slots after a snapshot block showed it.

**Cause.** There were two.

1. A builder learned of a snapshot block only when it saved that block, as [validators did](restart-forgets-open-snapshot.md). Its replay computed the block's pre-state and dropped it.
2. A builder stores its state every 64 slots. A state stored just after the snapshot block, such as that of slot 64 with K = 21, starts the replay above that block.

**Fix.** Both parts apply only with retention, and no format changes.

1. A restarted builder reads the snapshot block of its tip's interval, with the code that validators use.
2. If a write of the state is due at most two download windows after an open snapshot, the builder writes that snapshot instead.

**Test.** `retention::restarted_builders_serve_the_open_snapshot` for the first cause, and `retention::state_stored_during_downloads_restores_the_open_snapshot` for the second.

**Cost.** One read of one block at a restart. The replay is up to two download windows longer, which is at most K/2 payloads.

**Still open.** No builder serves the snapshot if all of them continue from a later state. That happens if the downloads take more than two windows and a builder has stored a later state by then, or
if each builder restarts in turn and downloads the current state from another. The open snapshots of earlier intervals are not restored either. Deletion then waits for the next certificate, and no
data is lost. `retention::restarted_builder_serves_a_snapshot_whose_downloads_are_late` shows the first case and is expected to fail. Always storing the latest snapshot would add up to K payloads to
every replay, during which slots are empty. Storing the open snapshots beside the state would change the store's format. Neither was built.

**Later.** What stayed open here is [a confirmed limit or finding](../../decisions/limits-and-findings.md), and a passing test asserts it.
