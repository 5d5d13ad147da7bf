# The checker counted logged shards that no running node would serve

**Found by** an independent test of storage, by a model.

**How it showed.** The archived shard of one payload was corrupt on three of four validators. Every node answered 503, and the run exited with 0.

**Cause.** The checker also finds a shard in the write-ahead log, which a node read only at its start.

**Fix.** A node that finds damage copies the missing shards that its log holds to the archive, so the payload is served again. Making the checker ignore those copies would
have been wrong: after a power loss they are the only ones of a node that is down, and its start restores them.

**Where else.** The survey before a failover counts the same copies, which is now right too.

**Tests.** `corrupt_shard_is_restored_from_the_log_without_a_restart`. The script gets the payload, and its control, which also corrupts the logs, still exits with 1.

**Cost.** In a slot in which it finds new damage, a node decodes both logs, and waits for a sync of the shards that it restores.
