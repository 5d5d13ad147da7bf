# An interrupted start forgot that the store was replaced

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A restored store gave a false rollback if the first `resume` was interrupted within 60 ms of its start.

**Cause.** The node overwrote the fingerprint first, and logged the finding at its first grant.

**Fix.** The fingerprint is replaced only after the event log has the finding durably.

**Where else.** A kill or a `pause` in that interval is covered too. The fingerprint was also rewritten in place and unsynced at every start, and `identity` was never
synced, so a power loss could fake a replacement and excuse a real rollback. Both are now durable before the node starts.

**Tests.** `change_of_the_store_is_logged_once_although_starts_are_interrupted`, which does not compile without the fix. The script passes.

**Cost.** Two syncs at a node's first start.
