# One failed disk left a run without results

**Found by** an independent test of storage, by a model.

**How it showed.** The file system under one validator's store failed for good. The host exited with `cannot sync`, and the run wrote no verdict. Version 0.4.0 wrote one.

**Cause.** The new sync at the end of a run made every error fatal.

**Fix.** A store that cannot be synced gets a warning. Its write-ahead log is durable and the verdicts come from the evidence, so no result depends on that sync.
An event log that cannot be synced is still an error.

On the wall clock the script then still failed, because the checker stopped at the unreadable store. The store of a node that is down after an unplanned exit now counts as holding nothing
while it is unreadable. If the other stores then have fewer than W holders beyond any third, the error stands, so an unreadable store cannot make a payload count as lost. `check` still requires every store.
The final seal failed next, and now omits an unreadable store (`final_seal_omits_only_the_unreadable_store`).

**Where else.** The sync can also report a failed writeback of the past. The file is then written again and synced once more. `failed_sync_is_repeated_once_after_a_rewrite` fails without that.

**Tests.** `failed_sync_is_fatal_for_an_event_log_and_not_for_a_store`, which does not compile without the fix, and
`unreadable_store_of_a_failed_node_is_an_error_only_if_too_few_holders_remain`. The script passes on the paced and the wall clock.

**Cost.** For a payload with too few holders, the checker reads the other archives once more.
