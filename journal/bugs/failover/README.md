# Bugs: failover

- [A store that was restored after an admission could lack flushes and count as valid](admission-forgets-journaled-flushes.md)
- [The old process of a moved node reported an old run time](clients-lost-host-serves-old-run-time.md)
- [A disk of the coordinator that hung during the start or the final check had no timeout](coordinator-disk-hang-without-timeout.md)
- [A machine that could not reach one host joined and was lost again and again](cut-off-machine-joins-repeatedly.md)
- [One damaged event log stopped the run with a false cause](damaged-event-log-stops-the-run.md)
- [Clients' downloads starved the replay of a lost host's nodes](downloads-starve-a-replay.md)
- [A failover of a long run can take more than 15 s after its timeout](failover-check-grows-with-custody.md)
- [A stopped host that continued after its failover renewed its lease](failover-continued-host-renews-lease.md)
- [A flapping link postponed a failover, or lost a healthy host with it](failover-flapping-link.md)
- [A stalled agent left a run on one machine without results](failover-interrupt-stalled-agent-no-results.md)
- [A failover started before the lost host's lease had ended](failover-lease-outlasts-failover.md)
- [A replaced coordinator renewed the lease of a lost host](failover-replaced-coordinator-renews-lease.md)
- [On the wall clock, an accepted fault was recorded and never applied](failover-wall-accepted-fault-not-applied.md)
- [After a failover, wipes that came one at a time exceeded the fault model](failover-wipe-guard-omits-unrepaired.md)
- [With a host that had no nodes, a failing replay was repeated forever](field-empty-host-endless-replays.md)
- [`--launcher` could not restart a host once the program's file was replaced](field-launcher-deleted-binary.md)
- [A lost host was never replaced on a machine that maps its name to 127.0.1.1](field-replacement-resolves-own-name.md)
- [After a power cut, `--ssh` kept starting an empty copy of the binary](field-ssh-copy-not-verified.md)
- [A failed `--ssh` start left hosts running](field-ssh-failed-start-blocks-retry.md)
- [`--ssh` executed another user's file from a shared `--host-directory`](field-ssh-runs-foreign-file.md)
- [A restarted agent needed 40 to 110 s to start 1,040 nodes](fork-of-a-large-agent.md)
- [A disk that was full during a recovery disturbed or ended the run](full-disk-during-a-recovery.md)
- [A generation could reuse a number](generation-number-from-stale-status.md)
- [A repeated `host --join` admitted one address twice](history-repeated-join-false-rollback.md)
- [A replaced coordinator stopped a host that restarted](history-replaced-coordinator-stops-restarted-host.md)
- [The restart of any host renewed the timeout of a standby](host-restart-renews-standby-timeout.md)
- [A launched host that exited during the start was not launched again](host-that-exits-during-start-is-not-launched.md)
- [The loss of one of three hosts stopped the run while another host had no nodes](host-without-nodes-disables-spare-shards.md)
- [`resume --bundle` could not start a host that had joined since the bundle was copied](hosts-bundle-predates-replaced-host.md)
- [The loss of one of three hosts stopped the run during a `crash` fault](hosts-crash-fault-defeats-failover.md)
- [A host that was killed during a disk mode applied it again](hosts-disk-mode-applied-twice.md)
- [A healthy host was failed over instead of the one that was cut off](hosts-failover-evicts-healthy-host.md)
- [The clock hung if a node sent a message during a failover](hosts-failover-hangs-forever.md)
- [A failover during a scheduled outage destroyed proven payloads](hosts-failover-loses-proven-payloads.md)
- [A join ended the coordinator after `chmod -R g+rX` of the run directory](hosts-join-needs-bundle-mode.md)
- [Joined hosts that stopped together could not be restarted with `--join`](hosts-joined-hosts-cannot-restart.md)
- [The loss of a host between a move and the next checkpoint can leave too few shards](hosts-loss-after-move-lacks-spare-shards.md)
- [Host 0 never learned of its failover](hosts-lost-host-0-keeps-running.md)
- [`resume --lost-hosts` from an old copy marked every slot since the copy](hosts-lost-hosts-backdated.md)
- [After a fault has lost a payload, the loss of one of three hosts stops the run](hosts-lost-payload-defeats-failover.md)
- [A moved node got a port that was in use](hosts-moved-node-port-in-use.md)
- [A node's crash disappeared with its host's directory](hosts-node-crash-forgotten.md)
- [Accepted fault commands halted a run on several hosts](hosts-plan-exceeds-request-limit.md)
- [After a refused failover, a healed cut never ended for the run](hosts-refused-failover-outlasts-cut.md)
- [After a power cut, a repeated `host --join` took a new identity and blocked its own port](hosts-repeated-join-takes-new-identity.md)
- [`resume` never ran the launcher while one host survived](hosts-resume-does-not-launch-dead-hosts.md)
- [`resume` reported a finished run as interrupted](hosts-resume-in-final-check-incomplete.md)
- [A coordinator that had been stopped ended a healthy run](hosts-stopped-coordinator-ends-wall-run.md)
- [A hung disk under the checker held the run for ever](known-checker-wait-no-timeout.md)
- [The final check waited for ever if the coordinator's large packets to one host were lost](large-packets-from-coordinator-hang-run.md)
- [A later join reset the logged address of a moved host](later-join-resets-moved-address.md)
- [After a restore from before its join, a machine never joined again](launch-join-after-restore-never-joins.md)
- [`--ssh` started no host whose login shell is tcsh](launch-ssh-fails-with-csh.md)
- [`resume --bundle --ssh` did not start a host that had joined on another machine](launch-ssh-takeover-omits-joined-machine.md)
- [One name that no longer resolved blocked the replacement of other hosts](launch-unresolved-name-blocks-replacement.md)
- [`resume` failed if the name of a lost machine no longer resolved](launch-unresolved-name-blocks-resume.md)
- [The launcher started no host during the final check](launcher-idle-during-final-check.md)
- [`resume` ran the launcher command of another user's run directory](launcher-of-another-user.md)
- [Lead: the clock of four hosts waited 8 s with no cause](lead-bound-not-committed.md)
- [A node that was killed just before the nodes stopped left the run incomplete](lead-node-killed-at-end-leaves-run-incomplete.md)
- [A leaving host kept its last node forever](leaving-host-keeps-last-node.md)
- [The nodes of a lost host counted as down before their loss](lost-host-counts-as-down-early.md)
- [`resume --lost-hosts` forked a run whose coordinator was still at work](lost-hosts-beside-a-running-coordinator.md)
- [With unequal stakes, the loss of one of three hosts stopped a run without faults](model-placement-ignores-stake.md)
- [`resume --bundle` with an older bundle missed joined hosts that were running](older-bundle-hides-running-hosts.md)
- [`resume --bundle --ssh` failed if one machine was lost or had left](operator-bundle-ssh-needs-lost-machine.md)
- [A host with another build silently disabled checkpoints](operator-host-of-another-build-disables-checkpoints.md)
- [`--lost-hosts` accepted the loss of every remaining host](operator-lost-hosts-after-failover.md)
- [On a machine that had joined twice, `host --join` restarted the host that had left](operator-rejoined-machine-restarts-old-host.md)
- [`resume` from another working directory missed a relative `--host-directory`](operator-relative-host-directory.md)
- [A takeover of running hosts did not record `--ssh`, `--launcher` and `--host-directory`](operator-takeover-forgets-launcher.md)
- [Under umask 002, `resume --ssh` refused the directory that `host --join` had created](operator-umask-blocks-ssh-resume.md)
- [On the wall clock, a replaced coordinator confirmed faults that no host applied](operator-wall-two-coordinators-lose-fault.md)
- [A planned move whose replay differed lost intact stores](planned-move-loses-stores.md)
- [A kill during the stop of a disturbed run gave false violations](protocol-end-kill-repeats-events.md)
- [The kill of a hung node let the clock pass its missing events](protocol-hung-node-kill-releases-clock.md)
- [A download during a replay stopped the run](read-during-a-replay-stops-the-run.md)
- [A host that was slow did not get all its nodes back](recovered-host-keeps-reduced-share.md)
- [`--host-timeout` stopped a run that was recovering](recovery-is-no-progress.md)
- [A replaced coordinator called a fault command's outcome unknown](replaced-coordinator-reports-unknown-outcome.md)
- [A replaced standby hung at its second takeover](replaced-standby-keeps-sending-its-plan.md)
- [A refusal on several hosts changed the start files and the event logs](restore-host-refusal-changes-files.md)
- [`resume` waited for a replay until `--host-timeout`, after two kills during the final check](resume-after-final-check-waits-for-replay.md)
- [Three hung nodes of one host were never replaced](scale-three-hung-nodes-stop-run.md)
- [A host that received only small packets stopped the run, without a failover or a cause](settle-dropped-large-packets-stop-run.md)
- [A very slow run never completed a checkpoint](slow-run-completes-no-checkpoint.md)
- [Under `skip-absent`, a candidate yielded to an old heartbeat](stale-heartbeat.md)
- [A stall that ended with a replay was not listed](stall-before-a-replay-not-listed.md)
- [A stalled second coordinator found no majority among intact hosts](stalled-coordinator-finds-no-majority.md)
- [A standby exited at the directory of a suspended coordinator](standby-exits-at-locked-directory.md)
- [A standby exited with 0 beside hosts that had restarted at different times](standby-exits-beside-restarted-hosts.md)
- [A standby took restarted hosts for silent](standby-ignores-restarted-hosts.md)
- [A standby missed the move of a joined host](standby-misses-moved-hosts.md)
- [A standby's plan ended the hosts of a `resume` that moved a joined host](standby-plan-ends-moved-hosts.md)
- [A standby took over a run that was complete](standby-takes-over-a-complete-run.md)
- [A test interrupted a standby before its takeover was recorded](standby-test-interrupts-the-takeover.md)
- [A standby that no host had answered exited with 0](standby-without-hosts-exits-with-0.md)
- [A node that could not start disturbed the run](storage-deleted-cache-file-disturbs-run.md)
- [A test failed because the kernel continued its stopped host](test-host-continued-by-the-kernel.md)
- [The supervisor's padding saturated a slow link, and stopped a run without a fault](tlast-padding-saturates-slow-link.md)
- [The nodes of a host that had just left counted as lost disks](tmoves-departed-host-counts-as-lost-disks.md)
- [Nodes that returned from a planned move lacked the shards and votes of its replay](tmoves-reversed-move-loses-shards.md)
- [One store without the last checkpoint prevented an admission](treplay-old-store-prevents-admission.md)
- [A moved store counted as unrepaired after its rebuild](treplay-pending-rebuild-counts-as-unrepaired.md)
- [A store counted as having a replay that its event log lacked](treplay-store-has-replay-before-event-log.md)
- [The job of a cancelled replay made nodes write the next one](trev-cancelled-job-writes-later-replay.md)
- [A refusal did not say that the earlier build can continue the run](trev-unfinished-replay-names-wrong-remedy.md)
- [A store counted as having a replay that was only in the page cache](unsynced-store-counts-as-replayed.md)
