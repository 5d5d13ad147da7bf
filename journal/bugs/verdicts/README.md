# Bugs: verdicts

- [`resume --bundle` audited the disks after a later fault](bundle-audit-follows-disk-fault.md)
- [A crash right after `equivocate` was reported as a rollback](byzantine-vote-implies-flush.md)
- [`check` reached the rebuilder of another run](check-reaches-another-runs-rebuilder.md)
- [The recovery check trusted the lease that a validator reported](checker-trusts-reported-lease.md)
- [A node at its connection limit violated availability](clients-connection-limit-verdict.md)
- [Under `wall`, the restore of a host just after a save gave a false rollback](clients-wall-restore-false-rollback.md)
- [After one answer, closed HTTP ports left availability holding](closed-ports-pass-availability.md)
- [Failed connections were reported as refused requests](connection-failures-called-refusals.md)
- [Corruption that a node found at its start was reported as a rollback](core-corrupt-chain-false-rollback.md)
- [A lease from a fast clock gave a false violation of recovery](core-future-lease-violates-recovery.md)
- [A false violation of recovery after clocks had certified a future slot](core-future-slot-false-recovery-violation.md)
- [A corrected forward clock step gave false violations of agreement and availability](corrected-step-false-violation.md)
- [Corrupt shards inside the fault model violated availability at the end](corrupt-shard-false-final-violation.md)
- [A corrupt shard alone did not count toward the fault model](corrupt-shard-omitted-from-fault-model.md)
- [A sync behind a deep link queue violates recovery](deep-queue-sync-false-violation.md)
- [A host that was lost while the check lagged gave a false excess of the fault model](failover-backdated-loss-false-model-excess.md)
- [A future lease without a prevote gave a false violation of recovery](figures-unreported-lease-violates-recovery.md)
- [Damage that only the final audit found was not listed](final-audit-damage-is-unlisted.md)
- [A restart of every node was reported as a rollback](fuzz-rollback-with-intact-disk.md)
- [A failed retrieval on several hosts got the time of its slot's start](history-hosts-fast-false-availability-violation.md)
- [`resume` reported a false violation of order for a run whose nodes had moved](hosts-late-resume-false-order-violation.md)
- [A slow link to the coordinator violated availability](hosts-slow-link-false-violation.md)
- [A builder that never regained its state passed the recovery check](lagging-builder-passes-recovery.md)
- [A lagging checker left availability incomplete on the wall clock](lagging-checker-probes-stopped-nodes.md)
- [With fast clocks, a scheduled equivocation violated agreement if its events came late](late-conflict-of-fast-clock.md)
- [With `custody_count` above 1, the checker passed payloads that a third could lose](lead-custody-count-hides-fragile-payload.md)
- [A fault erased disks before the checker had audited them](lead-lagging-checker-misses-lost-payload.md)
- [Shards that were repaired after a failed retrieval counted as its holders](lead-late-audit-false-availability-violation.md)
- [After a killed coordinator, a fault erased payloads that the audit had to execute again](lead-resume-changes-validity-after-disk-loss.md)
- [`resume` excused a failed retrieval whose audit was cut off](lead-torn-evidence-excuses-failed-retrieval.md)
- [A validator that was still syncing a long chain violated recovery](long-sync-false-recovery-violation.md)
- [A run whose retrievals were mostly refused passed availability](mostly-refused-retrievals-pass.md)
- [`resume --bundle` reported a false gap if a host was lost and the results could not be fetched](operator-bundle-without-results-false-gap.md)
- [`check` of a killed run reported expired payloads as lost](operator-check-false-lost-payload.md)
- [Losing the coordinator with a host violated agreement](operator-failover-after-resume-false-agreement.md)
- [An interrupted start forgot that the store was replaced](operator-interrupted-resume-false-rollback.md)
- [Losses that never coincided were reported as exceeding the fault model](operator-late-audit-false-model-excess.md)
- [A late check counted repaired disks as unrepaired](operator-late-check-retention-false-excess.md)
- [A power cut just after a deadline left validity incomplete](operator-power-cut-after-deadline-validity-incomplete.md)
- [Renaming a running run sealed a false gap](operator-rename-false-violation.md)
- [A power loss turned the wall clock back](operator-wall-power-loss-false-violation.md)
- [`resume` skipped the events of a host that had been silent, and reported a gap](operator-wall-resume-after-silent-host-false-gap.md)
- [A host that the coordinator could not reach violated availability](operator-wall-silent-host-false-violation.md)
- [Unreachable hosts violated recovery with "state lost"](operator-wall-silent-hosts-false-state-lost.md)
- [An fsync that outlasted its `slow-disk` fault gave a false violation of recovery](pending-fsync-violates-recovery.md)
- [Nodes that always answered `overloaded` passed availability](probe-discards-overloaded-requests.md)
- [The probe cancelled its own retrieval on a slow clock](probe-reconnect-cancels-retrieval.md)
- [A queued second fsync gave a false violation of recovery](queued-fsync-violates-recovery.md)
- [A power cut left a builder's report of a record without its flush](record-without-its-flush-after-a-power-cut.md)
- [A replay erased disks before the checker had audited them](replay-erases-disks-before-their-audit.md)
- [A power loss left validity incomplete on the wall clock](restore-power-loss-validity-incomplete.md)
- [Agreement held although a node served conflicting records](restored-chain-not-compared.md)
- [A run ended before its last retrieval failed, or before a builder had its state](run-ends-before-open-verdict.md)
- [A late proof is accepted, and the summary reports no excess of the fault model](slow-clock-view-outlasts-offset.md)
- [A flipped bit was reported as a rollback](storage-corruption-false-rollback.md)
- [A transient read error on crashed validators gave a false lost payload](storage-crashed-store-read-error-false-loss.md)
- [On several hosts, the final audit counted corrupt shards as held](storage-final-audit-counts-lost-shards.md)
- [A host that ended during the final audit violated availability](storage-host-lost-in-final-audit-false-violation.md)
- [Intact shards behind a damaged chain were reported as lost payloads](storage-intact-shards-reported-lost.md)
- [The checker counted logged shards that no running node would serve](storage-logged-shard-hides-lost-payload.md)
- [A run of 0.3.0 resumed in a slot that it had saved](storage-old-run-power-cut-false-violation.md)
- [A read error was recorded as a lost payload](storage-read-error-reported-as-lost-payload.md)
- [Replacing one disk at a time was reported as exceeding the fault model](storage-ready-then-fault-model-exceeded.md)
- [A host that had returned still excused lost payloads](storage-returned-host-excuses-lost-payloads.md)
- [On several hosts, a truncated or deleted event log gave a false violation of order](storage-truncated-event-log-false-gap.md)
- [On the wall clock, clients' downloads can make a run report a violation](t4clients-downloads-cause-availability-violation.md)
- [Availability held on the wall clock although a late checker had made no retrieval](tapi-wall-lagging-checker-passes-without-retrievals.md)
- [A run on the wall clock with a killed node continued for up to 15 further slots](tcore2-wall-run-continues-after-kill.md)
- [A late audit omitted a payload that was lost at the end of its retention](tinputs-bundle-hides-expiring-lost-payload.md)
- [A violation counted the coordinator's downloads against a modelled downlink](tretr-probe-downloads-count-against-downlink.md)
- [A payload that corrupt shards had destroyed expired unreported](verdicts-lost-payload-expires-unreported.md)
- [A bad sector in a store kept a finished run incomplete](verdicts-seal-bad-sector-blocks-run.md)
- [A run passed although truncated event logs hid four validators](verdicts-truncated-log-passes.md)
- [With slow clocks, a scheduled equivocation violated agreement if its events came late](verdicts-wall-late-conflict-slow-clocks.md)
- [A scheduled equivocation violated agreement if its events came late](verdicts-wall-late-events-false-agreement.md)
- [A lost payload passed if it expired before the checker reached the loss](verdicts-wall-lost-payload-expires-before-check.md)
- [A silent host made intact payloads count as lost](verdicts-wall-silent-host-false-lost-payload.md)
- [A violation did not say that several payloads together exceeded the downlink](violation-omits-concurrent-retrievals.md)
