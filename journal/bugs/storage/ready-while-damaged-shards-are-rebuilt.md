# A validator stayed ready while its damaged shards were rebuilt

**Found by.** An independent test of the stores, by a model.

**Symptom.** After 300 shards of a running validator were zeroed, its host found and rebuilt them. In two of three runs `ready` stayed true meanwhile,
with 256 to 299 shards still zero, for up to about 4 s after the detection.

**Cause.** Only a lost store was marked as not rebuilt. Damage is rebuilt outside the model, so the node's own status cannot know of it.

**Fix.** The rebuilder keeps a file with one flag for each node, which is set from the first suspect until the files are verified, rebuilt and synced.
The API reads the flag for each status request, so the answer is also right while the clock waits. The node's state and the rows do not change.

**Where else.** `/metrics` had the same answer. A replay dropped the pending work, and the suspects that its reads found. It now keeps both.

**Rejected.** The marker `unrebuilt` would make every other host's retention and disk faults wait. A query for each request would block the API on the agent.

**Tests.** `damage_is_pending_from_its_detection_until_every_shard_is_rebuilt_also_across_a_replay` and `node_is_not_ready_while_its_store_has_pending_damage`.

**Cost.** One `pread` for each status request, and one descriptor a node.
