# A slot was published as saved after its write had failed

**Found by** an independent test of client histories, by a model.

**How it showed.** When a `disk-full` fault began just before a commit, the validator raised `saved_slot` and told subscribers that its copy was corrupt.

**Cause.** The last report of a failing node sends the messages that precede the failure. It also published the status of the handler whose write had failed.

**Fix.** A failed output discards the unpublished status.

**Where else.** `is_caught_up`, `ready`, `missing_shard_count`, a builder's saved state and the `CaughtUp` measurement depend on the same flag. The loop of the wall
clock returns before it publishes.

**Tests.** `status_is_not_published_after_a_failed_write`. The script passes.

**Cost.** None.
