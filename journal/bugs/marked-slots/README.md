# Bugs: marked slots

- [After every builder lost its disk, the chain stopped for up to 218 slots](core-builder-recovery-exceeds-six-slots.md)
- [Rows before `disturbed_from_slot` changed](disturbed-slot-too-late.md)
- [On the wall clock, an interruption during a cut lost the marks of that cut](failover-wall-cut-unmarked-after-resume.md)
- [One killed builder marked a whole stall](history-builder-exit-marks-33-slots.md)
- [A recovery that a fault delayed emptied an unmarked slot](history-unmarked-slot-changed-after-kill.md)
- [On the wall clock, a cut of under a second marked no slot](hosts-short-wall-clock-cut-unmarked.md)
- [A cut between hosts marked no slot on the wall clock](hosts-wall-clock-cut-unmarked.md)
- [A kill just before a `slow-disk` avoided its stall, and those slots were unmarked](kill-before-slow-disk-avoids-stall.md)
- [A kill shortened a stall of the votes under `slow-disk`, and the rest was unmarked](kill-before-slow-disk-shortens-vote-stall.md)
- [A kill discarded slow fsyncs, and the slots that they would have stalled were unmarked](kill-cancels-slow-fsync.md)
- [A kill shortened a stall under `slow-disk`, and the rest of the stall was unmarked](kill-shortens-slow-disk-stall.md)
- [Under `view-merge` and `omit-proof`, a kill can start an unmarked stall (open)](kill-starts-omit-proof-stall.md)
- [A validator that was killed during its pause changed the unmarked last slot of that pause](last-paused-slot-unmarked-outcome.md)
- [A late report of a host hid a short stop](late-report-hides-stop.md)
- [On the wall clock, a short cut before a pause passed as undisturbed](lead-short-cut-passes-as-undisturbed.md)
- [On the wall clock, a cut of under 200 ms marked no slot](lost-datagram-unmarked.md)
- [A marked proven slot joined two runs of no-ops](marked-slot-joins-noop-runs.md)
- [A second clock offset made a failure mark healthy slots](marks-advance-under-second-offset.md)
- [A closed terminal marked healthy slots](marks-closed-terminal-marks-healthy-slots.md)
- [A late audit reported payloads that erased disks had destroyed as incomplete](marks-late-audit-misses-erased-disks.md)
- [A restart in the next slot hid a lost datagram (partly open)](marks-lost-datagram-before-restart-unmarked.md)
- [With clocks ahead, a failure marked the wrong slots](marks-miss-slots-of-clocks-ahead.md)
- [An old copy and a lost disk gave unmarked rows a false reason](marks-old-copy-false-unmarked-reason.md)
- [Live runs differ if packet loss overloads the connections](marks-packet-loss-changes-unmarked-slots.md)
- [Slots stayed unmarked while one side of a partition lacked only a recovering validator](marks-partition-side-quorum.md)
- [After a restart during a pause, unmarked slots have the cause `proposer-down`](marks-restart-in-pause-changes-unmarked-cause.md)
- [Slots that `resume` of an old copy marked were in no failure's `marked_slots`](marks-resume-marks-without-failure-entry.md)
- [Votes that a kill had interrupted counted as a stall](marks-resume-taken-for-vote-stall.md)
- [After a clock offset had ended, a kill marked healthy slots](marks-stale-clock-lead-marks-healthy-slots.md)
- [Under a `loss` of 0%, one restart marked the rest of the run](marks-zero-loss-marks-whole-run.md)
- [One kill under a moderate `delay` marked the whole run](moderate-delay-marks-whole-run.md)
- [A kill under `omit-proof` changed every later unmarked slot of the fault](omit-proof-phase-unmarked.md)
- [A partition that left a quorum ended the marks of `omit-proof`](omit-proof-under-minority-partition.md)
- [An old copy and a failover gave unmarked rows a wrong reason](operator-old-copy-unmarked-views-missing.md)
- [Under `skip-absent`, a killed validator changed the first unmarked slot](operator-skip-absent-unmarked-outcome.md)
- [A node that was stopped while no coordinator ran marked no slot](operator-wall-stopped-node-unmarked.md)
- [A kill under a one-way `delay` changed an unmarked slot through the proof relays](proof-relays-unmarked-under-delay.md)
- [Under message loss, a restart changed much later slots that were not marked](restart-changes-slots-under-loss.md)
- [A restart during a stall of the votes changed unmarked slots](restart-shifts-vote-stall.md)
- [A marked slot was in no failure's `marked_slots`](results-failure-omits-earlier-marked-slot.md)
- [Attacks were counted in marked slots](results-missed-attacks-count-marked-slots.md)
- [Scheduling delays made healthy hosts count as unreachable](short-cuts-blame-healthy-hosts.md)
- [Under `skip-absent`, a restart changed the outcome of an unmarked slot whose proof was near the deadline](skip-absent-unmarked-deadline.md)
- [Under `skip-absent`, a lost host changed the proposer and the outcome of an unmarked slot](skip-absent-unmarked-proposer.md)
- [Under a continuous `slow-disk`, each empty slot renewed the marks of one kill](slow-disk-marks-renew.md)
- [A marked slot before a stall changed the unmarked slot that ended the stall](stall-end-depends-on-marked-slot.md)
- [A marked slot before a stall under `delay` changed the unmarked slot that ended the stall](stall-under-delay-unmarked.md)
- [A restart after chain corruption was neither named nor marked](storage-chain-restart-unmarked.md)
- [`resume` of an old copy marked the slots of a paused proposer](storage-old-copy-marks-paused-proposer.md)
- [A suspension of under 40 ms marked no slot](suspension-under-40-ms-unmarked.md)
- [A kill during a stall changed the unmarked slot after that stall](verdicts-kill-in-stall-changes-unmarked-slot.md)
- [Unmarked rows lacked the events of a host that was lost while the coordinator was behind](verdicts-lost-host-events-falsify-unmarked-rows.md)
- [A cut of about a second made a healthy host count as unreachable](verdicts-wall-one-second-cut-blames-healthy-host.md)
- [On one machine, a stop of under a second marked no slot](verdicts-wall-short-stop-unmarked.md)
- [Ctrl-Z for under a second marked no slot](verdicts-wall-short-suspension-unmarked.md)
- [Under `view-merge`, a kill before `omit-proof` changed unmarked slots](view-merge-omit-proof-unmarked.md)
- [A step back of the wall clock marked no slot](wall-clock-step-back-unmarked.md)
- [A step of the wall clock below a second marked no slot](wall-small-clock-step-unmarked.md)
- [A stop that ended before the agent got a core marked no slot](wall-stop-ends-before-agent-runs.md)
- [A stop that was reported over three slots late left its slots unmarked](wall-very-late-report-hides-stop.md)
