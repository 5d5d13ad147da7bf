# Bugs: storage

- [A node ignored a corrupt block that a read found after an empty slot](api-corruption-after-empty-slot-not-repaired.md)
- [A builder ignored the second chain corruption that its API found](clients-second-corruption.md)
- [A corrupt snapshot shard kept a validator from becoming `ready`](core-corrupt-snapshot-never-ready.md)
- [The scrub of a running node was slower than the chain](core-scrub-never-wraps.md)
- [A damaged catalog entered every later checkpoint](damaged-catalog-entered-checkpoints.md)
- [A power cut with a damaged host journal ended the run](damaged-journal-ends-the-run.md)
- [A damaged `measurements-N.bin` dropped the earlier traffic from `nodes.csv`](damaged-measurements-drop-traffic.md)
- [A flipped bit in `evidence.bin` during a run gave exit status 0](evidence-bit-flip-passes.md)
- [A disk fault stopped a live run on a file system without hard links](field-no-hard-links-stops-run.md)
- [A slot was published as saved after its write had failed](history-failed-write-published-as-saved.md)
- [Every checkpoint reads all spare shards again](hosts-checkpoint-rereads-spare-shards.md)
- [How long a failover and the final check read the stores of 1,000 validators](lead-store-reads-at-1000-validators.md)
- [`check` passed without the stores' identities, logs and snapshots](operator-check-misses-store-files.md)
- [`check` read host data that the run had left behind](operator-check-reads-stale-host-data.md)
- [A complete run was not durable](operator-complete-run-not-durable.md)
- [A flipped bit in `bundle.json` changed the results, with exit status 0](operator-damaged-bundle-changes-results.md)
- [A flipped bit in `supervisor.inputs` ended the supervisor of a running process](operator-damaged-input-archive-stops-run.md)
- [A power loss kept an injected disk fault and erased its record](operator-power-loss-after-disk-fault.md)
- [A validator stayed ready while its damaged shards were rebuilt](ready-while-damaged-shards-are-rebuilt.md)
- [A rebuild ignored damage in the range that it was writing](rebuild-drops-damage-in-its-range.md)
- [A run whose `working-directory/` was created again wrote no more checkpoints](recreated-working-directory-stops-checkpoints.md)
- [A replaced snapshot was reported as a lost payload](replaced-snapshot-reported-as-lost.md)
- [A run whose directory was deleted overwrote the next run at that path](results-stale-run-overwrites-results.md)
- [A truncated event log of a crashed node disturbed the run](results-truncated-log-of-crashed-node.md)
- [A flipped bit in `audit-state.bin` gave wrong post-states](storage-audit-state-no-checksum.md)
- [A bad sector failed every write to its page](storage-bad-sector-blocks-writes.md)
- [One bad sector stopped the run](storage-bad-sector-stops-run.md)
- [One flipped bit in an event log aborted the run](storage-corrupt-event-log-aborts-run.md)
- [Small state files had no checksum](storage-counters-without-checksum.md)
- [One damaged checkpoint object made every later checkpoint unusable](storage-damaged-checkpoint-object-is-reused.md)
- [Damage to `slots.csv` during a run was sealed as the result](storage-damaged-slot-table-is-sealed.md)
- [Deleting the data directory of a validator that was down ended a run with retention](storage-deleted-data-directory-ends-run.md)
- [The failed disk of a validator that a fault held down stopped the run](storage-down-validator-disk-stops-run.md)
- [The disk mode `drop-unsynced` failed on a bad first page](storage-drop-unsynced-bad-first-page.md)
- [A bad sector in an event log or in `events.store` blocked every `resume`](storage-event-log-bad-sector-blocks-run.md)
- [One failed disk left a run without results](storage-failed-final-sync-loses-results.md)
- [A failed sync of the archive was forgotten at the next start](storage-failed-fsync-forgotten.md)
- [A finished run was marked complete before its stores were durable](storage-finished-run-not-durable.md)
- [A flipped bit in `supervisor.log` and a power cut lost acknowledged transfers](storage-log-bit-flip-loses-acknowledged-transfer.md)
- [A power cut after a disk fault gave two false violations](storage-power-cut-after-disk-fault.md)
- [A power cut during a replay erased durable events](storage-power-cut-in-replay-erases-event-log.md)
- [A flipped bit that raised an event log's version blocked `resume`](storage-raised-event-log-version.md)
- [One failed read of an intact checkpoint disturbed the run](storage-read-error-discards-checkpoint.md)
- [After a replay, a validator was `ready` with a corrupt shard](storage-ready-after-replay-without-scrub.md)
- [A validator that had found damage was `ready` again too early](storage-ready-with-missing-shards.md)
- [A corrupt snapshot certificate hid a corrupt snapshot shard](storage-ready-without-snapshot-shard.md)
- [`run --output` deleted its own input, and replaced a complete run's report](storage-run-deletes-input-and-report.md)
- [The scrub read the page cache and not the disk](storage-scrub-reads-page-cache.md)
- [A node ignored the second chain corruption that its API found](storage-second-corruption-not-repaired.md)
- [A wall-clock host whose disk had stalled counted as replaced](storage-stalled-disk-counts-as-replaced.md)
- [A live run stopped because a file vanished while its store was synced](store-vanishes-while-its-outage-is-recorded.md)
- [A cleanup of empty directories stopped a live run](tmoves-deleted-empty-directory-stops-run.md)
- [After a kill, a trace was verified only up to the last checkpoint](trace-is-unverified-after-a-kill.md)
