# A transient read error on crashed validators gave a false lost payload

**Found by.** An independent test of storage, by a model. It was a regression of [the fix for failed
disks](../storage/storage-down-validator-disk-stops-run.md).

**Symptom.** Reads failed intermittently for 2 s while a `crash` fault held the validators down and the checker lagged. 6 of 9 runs reported
a lost payload, although every shard was intact.

**Cause.** The audit listed a holder and then read its shard again for the rebuild. For a failed node, an error of that second read counted
as an absent shard.

**Fix.** The shard of a listed holder is a required read, which is repeated and whose lasting error stops the run.

**Tests.** The last assertion of `unreadable_store_of_a_failed_node_is_an_error_only_if_too_few_holders_remain` fails without the fix. The
script passes 8 of 8 times.

**Cost.** A disk that fails between the two reads stops the run, which can be resumed.
