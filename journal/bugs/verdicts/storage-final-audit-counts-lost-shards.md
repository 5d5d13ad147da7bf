# On several hosts, the final audit counted corrupt shards as held

**Found by** an independent test of storage, by a model.

**Symptom.** One bit flipped in every shard of an old payload shortly before the end. The run exited with 0, and `check` with 1.

**Cause.** The audit counts a validator whose file lacks a shard as a holder if the host's catalog lists it, and only queues the rebuild.
During the run a failed rebuild stops the run. At the final audit nobody waited for it.

**Fix.** Once the run has ended, a host rebuilds and syncs such a shard before it answers. If too few shards remain, it names no holder,
so the checker reports the lost payload. A host of a complete run also finishes the rebuild of damaged chain entries before it exits.

**Cost.** If a host is lost during the final audit, the audit decodes the payloads that the background rebuild has not reached.

**Later.** Such damage is [listed in `unplanned_failures`](final-audit-damage-is-unlisted.md).

**Tests.** `io_errors::final_audit_on_several_hosts_finds_a_payload_whose_shards_are_all_damaged`, which failed with the program of 0.6.0,
and `final_audit_counts_an_absent_shard_only_once_it_is_rebuilt`.
