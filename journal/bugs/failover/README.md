# Bugs: failover

- [The old process of a moved node reported an old run time](clients-lost-host-serves-old-run-time.md)
- [A disk of the coordinator that hung during the start or the final check had no timeout](coordinator-disk-hang-without-timeout.md)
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
- [A restarted agent needed 40 to 110 s to start 1,040 nodes](fork-of-a-large-agent.md)
- [A disk that was full during a recovery disturbed or ended the run](full-disk-during-a-recovery.md)
- [A generation could reuse a number](generation-number-from-stale-status.md)
- [A host that was killed during a disk mode applied it again](hosts-disk-mode-applied-twice.md)
- [A healthy host was failed over instead of the one that was cut off](hosts-failover-evicts-healthy-host.md)
- [The clock hung if a node sent a message during a failover](hosts-failover-hangs-forever.md)
- [A failover during a scheduled outage destroyed proven payloads](hosts-failover-loses-proven-payloads.md)
- [Host 0 never learned of its failover](hosts-lost-host-0-keeps-running.md)
- [`resume --lost-hosts` from an old copy marked every slot since the copy](hosts-lost-hosts-backdated.md)
- [A node's crash disappeared with its host's directory](hosts-node-crash-forgotten.md)
- [Accepted fault commands halted a run on several hosts](hosts-plan-exceeds-request-limit.md)
- [`resume` reported a finished run as interrupted](hosts-resume-in-final-check-incomplete.md)
- [A coordinator that had been stopped ended a healthy run](hosts-stopped-coordinator-ends-wall-run.md)
- [A hung disk under the checker held the run for ever](known-checker-wait-no-timeout.md)
- [`resume` ran the launcher command of another user's run directory](launcher-of-another-user.md)
- [Lead: the clock of four hosts waited 8 s with no cause](lead-bound-not-committed.md)
- [A leaving host kept its last node forever](leaving-host-keeps-last-node.md)
- [The nodes of a lost host counted as down before their loss](lost-host-counts-as-down-early.md)
- [`--lost-hosts` accepted the loss of every remaining host](operator-lost-hosts-after-failover.md)
- [`resume` from another working directory missed a relative `--host-directory`](operator-relative-host-directory.md)
- [On the wall clock, a replaced coordinator confirmed faults that no host applied](operator-wall-two-coordinators-lose-fault.md)
- [A download during a replay stopped the run](read-during-a-replay-stops-the-run.md)
- [`--host-timeout` stopped a run that was recovering](recovery-is-no-progress.md)
- [A replaced coordinator called a fault command's outcome unknown](replaced-coordinator-reports-unknown-outcome.md)
- [A replaced standby hung at its second takeover](replaced-standby-keeps-sending-its-plan.md)
- [A refusal on several hosts changed the start files and the event logs](restore-host-refusal-changes-files.md)
- [A very slow run never completed a checkpoint](slow-run-completes-no-checkpoint.md)
- [Under `skip-absent`, a candidate yielded to an old heartbeat](stale-heartbeat.md)
- [A stall that ended with a replay was not listed](stall-before-a-replay-not-listed.md)
- [A stalled second coordinator found no majority among intact hosts](stalled-coordinator-finds-no-majority.md)
- [A standby took restarted hosts for silent](standby-ignores-restarted-hosts.md)
- [A standby took over a run that was complete](standby-takes-over-a-complete-run.md)
