# Bugs: restored copies

- [`/v1/generations` called a record valid that a restore had changed](clients-restored-record-undetected.md)
- [One lost store stopped a run whose hosts restarted from complete copies](copied-hosts-wait-for-one-lost-store.md)
- [Copies from just before a failure changed a saved record](copies-from-just-before-a-failure.md)
- [A host that returned from a copy made during its repair caused false violations](copy-during-repair-false-rollback.md)
- [On the wall clock, a start from a current copy hid an outdated directory](current-copy-erases-report.md)
- [A failover counted the validators of a restored host as intact](failover-restored-host-uncounted.md)
- [After `resume` of an old copy, a paused proposer was reported as down](final-old-copy-paused-proposer-reported-down.md)
- [Stores that were renamed as foreign bypassed the rejoin check](foreign-stores-form-empty-quorum.md)
- [`resume` accepted an old copy of the hosts' data](hosts-old-copy-accepted.md)
- [`resume` from a copy that predates a failover failed and left hosts running](hosts-old-copy-before-failover.md)
- [Hosts that restarted in turn without their stores were all admitted](hosts-rejoin-in-turn-without-stores.md)
- [Hosts that had lost `nodes/` and `flush-positions/` were all admitted](hosts-rejoin-without-node-directories.md)
- [After a restore of every voter's log, a host that had joined was not asked](joined-host-is-not-asked.md)
- [A failover did not count restored stores as unrepaired](known-failover-ignores-restored-store.md)
- [A backup from before a join started a second history beside the joined hosts](lead-backup-before-join-forks-run.md)
- [A restore of two hosts of three lost an acknowledged transfer](lead-restore-of-two-hosts-loses-transfer.md)
- [On the wall clock, the restore of one host changed a record that a client had read](lead-wall-clock-snapshot-changes-record.md)
- [On the wall clock, an old copy and an empty host saved another chain](old-copy-and-empty-host-fork.md)
- [Old copies of the voters passed beside a current host](old-voters-pass-beside-a-current-host.md)
- [`resume` accepted a store from an abandoned continuation](operator-abandoned-continuation-store.md)
- [`resume --bundle` began a run again from genesis if its hosts got empty directories](operator-bundle-restarts-from-genesis.md)
- [A host whose join a restore had discarded printed that it had joined, and waited](operator-excluded-host-waits-without-cause.md)
- [`fault` reported success for a command that a silent host lacked](operator-fault-acknowledged-without-silent-host.md)
- [A host that returned to its original directory caused a false rollback](operator-host-returns-to-original-directory.md)
- [A quorum of hosts could rejoin from recent copies](operator-hosts-rejoin-from-recent-copies.md)
- [A quorum of hosts could rejoin a running run without their data](operator-hosts-rejoin-without-data.md)
- [On several hosts, `resume` accepted a backup that was restored over the run](operator-hosts-restore-over-run-forks.md)
- [`resume` accepted a backup of a running run](operator-hot-copy-resume.md)
- [A join stopped a restored run if that machine had completed the discarded history](operator-join-after-restore-stops-run.md)
- [A restored event log aborted the run and gave a false gap](operator-node-restore-false-violation.md)
- [`resume --hosts` from an old copy missed the running hosts](operator-old-copy-changed-hosts.md)
- [After `resume` of an old copy, a validator was down just before its pause](operator-old-copy-partial-pause-slot-down.md)
- [After a power loss, `resume` from an old copy reported expired payloads as lost](operator-old-copy-power-cut-false-lost-payload.md)
- [`resume` hung after a backup was restored over the run](operator-restore-in-place-hang.md)
- [A store that `rsync` had restored was reported as a rollback](operator-rsync-restore-false-rollback.md)
- [`resume` from a backup of the stopped run hung if the running hosts were cut off](operator-stopped-backup-resume-hangs.md)
- [On the wall clock, an outdated original directory and an empty host saved another chain](outdated-original-directory-forks.md)
- [One unanswered request could hide a joined host from `resume`](position-report-waits-for-timeout.md)
- [Under `whole` gossip, copies of a late proof kept the bids from the proposer](proof-copies-delay-bids.md)
- [A restart discarded a rebuilt store after the log was restored](rebuilt-store-counts-as-lost.md)
- [A replay discarded the stores of a later generation](replay-discards-later-stores.md)
- [`resume` on one machine accepted a run without its stores](restore-absent-stores-accepted.md)
- [`resume` beside running hosts trusted its clock file](restore-clock-file-steps-hosts.md)
- [Clock offsets let repaired disk losses excuse absent stores](restore-clock-history-excuses-repaired-losses.md)
- [`resume` accepted a lost quorum of declared and old stores](restore-declared-and-old-stores-form-quorum.md)
- [`resume` accepted a lost quorum if a part of it was declared](restore-erased-and-declared-quorum.md)
- [Saved slots change if every host is restored from one copy](restore-every-host-from-one-copy.md)
- [On several hosts, `resume` refused one erased `data` directory](restore-hosts-refuse-erased-store.md)
- [An interrupted start hid a restore over the run](restore-over-run-check-skips-attempt.md)
- [A copy from just before a snapshot can be restored over its run](restore-over-run-near-snapshot-halts.md)
- [`resume` accepted a copy that was restored over the attempt in which it was made](restore-over-run-within-attempt.md)
- [A past `clock-offset` of one validator made `resume` accept absent stores and old copies](restore-past-clock-offset-accepts-lost-stores.md)
- [A host that had returned still excused a lost state](restore-returned-host-excuses-lost-state.md)
- [`resume` refused a run that 0.4.0 had continued from an old copy of the run directory](restore-upgrade-refuses-run-from-old-copy.md)
- [`resume` accepted old host data on the wall clock](restore-wall-old-copy-false-violation.md)
- [A run directory or a store of another continuation was accepted](resume-accepts-other-continuation.md)
- [`resume` refused a run's own fork as another continuation](resume-refuses-own-fork.md)
- [After a resume from copied host directories, one lost store stopped the chain](resumed-copies-wait-for-one-lost-store.md)
- [Under packet loss, a relay's second copy of each proof stalled finality](second-proof-copy-stalls-finality.md)
- [After an interrupted resume, one lost store beside resumed copies stops the chain](second-resume-uncounts-copies.md)
- [On the wall clock, slots saved during a short run from a copy can fork (not fixed)](short-run-from-copy-forks.md)
- [On the wall clock, a stale report confirmed an old copy](stale-report-confirms-old-copy.md)
- [`resume` accepted a lost quorum if the old copies were whole node directories](storage-declared-and-old-node-directories-form-quorum.md)
- [A restored node directory that lacked only votes did not count as a lost disk](storage-restored-directory-lacks-votes.md)
- [Some restored file-system snapshots were reported as a rollback](storage-undetected-file-system-snapshot.md)
- [On the wall clock, a host that restarted from a snapshot was reported as a rollback](storage-wall-snapshot-false-rollback.md)
- [One undetected foreign store made hosts rename every valid store](valid-stores-renamed-as-foreign.md)
- [On the wall clock, one lost store beside complete copies stopped the chain](wall-clock-copies-wait-for-one-lost-store.md)
