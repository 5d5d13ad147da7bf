# Bugs: resume and interruption

- [A run that could not start removed its lock file before its other files](discard-removes-lock-early.md)
- [A run of 0.2.0 with retention could not be resumed](expired-shards-of-0-2-0-stop-the-rebuild.md)
- [An inherited SIGCHLD setting broke a live run](field-inherited-sigchld-breaks-run.md)
- [A run that `timeout` ended lost its results](field-timeout-command-loses-results.md)
- [A fault just after `resume` was accepted for slot 1](history-fault-after-resume-in-the-past.md)
- [An interrupt while a host was down left no results](history-interrupt-writes-no-results.md)
- [One node that was killed during the start ended the run](history-node-exit-during-resume-ends-run.md)
- [`resume` omitted the disk mode of a scheduled `crash` fault](history-resume-omits-disk-fault.md)
- [`resume --bundle` refused a directory whose creation it had not finished](interrupted-bundle-directory-is-refused.md)
- [`host --join` took the running hosts of another release for silent](join-misses-running-old-release.md)
- [`resume` started a machine's second host on another machine](launch-resume-moves-hosts-off-their-disks.md)
- [An empty `state.json` blocked `resume`](lead-empty-host-state-blocks-resume.md)
- [`resume` exited because a host that had left the run could not start](lead-excluded-host-failure-ends-resume.md)
- [With a full disk, Ctrl-C ended a run only after four minutes](lead-interrupt-with-full-disk-takes-minutes.md)
- [A refused `resume` changed the nodes' logs after a power cut](lead-refused-resume-changes-logs.md)
- [`resume --hosts` with the same machines in another order was refused](lead-reordered-hosts-false-refusal.md)
- [After a killed coordinator, `nodes.csv` lacked the earlier traffic and arrival times](lead-resume-drops-node-traffic.md)
- [Three leads about `resume` that needed no change](leads-of-resume.md)
- [An interrupt before the first slot cost `slots.csv` its header](operator-early-interrupt-loses-csv-header.md)
- [A run on several hosts that was interrupted during its pilot runs could not be resumed](operator-interrupted-setup-on-hosts-cannot-resume.md)
- [`check` reported a violation after a virtual `resume` was killed](operator-killed-resume-false-check-violation.md)
- [A live run failed below a path that is not UTF-8](operator-non-utf8-path.md)
- [A refused `resume` had already deleted the results](operator-refused-resume-deletes-results.md)
- [`resume` dropped the disk mode of a `crash` fault](operator-resume-drops-disk-fault.md)
- [`resume` wrote one slot's events to the trace twice](operator-resume-duplicates-trace.md)
- [`resume` had no timeout before it had read `plan.json`](operator-resume-hangs-before-plan.md)
- [`resume` ignored an edited `scenario.toml`](operator-resume-ignores-edited-scenario.md)
- [A run that was killed during start-up resumed on another clock](operator-resume-loses-clock-mode.md)
- [`resume` deleted the evidence after one corrupt bit](operator-resume-truncates-corrupt-evidence.md)
- [`resume` ended hosts that were only stalled](operator-resume-while-hosts-stalled.md)
- [`resume` overwrote a run whose `plan.json` was absent](operator-resume-without-plan-destroys-run.md)
- [`resume` of a replaced coordinator's directory restarted a complete run](operator-stale-resume-restarts-complete-run.md)
- [A failure during the setup of a run blocked its directory](operator-unstarted-run-blocks-directory.md)
- [A resumed run of 0.3.0 changed its bids](operator-upgrade-changes-experiment.md)
- [`resume` of a 0.4.0 run under `on-demand-volatile` dropped a timely proof](operator-upgrade-volatile-drops-proof.md)
- [A virtual run could not be resumed after Ctrl-C while a node lagged](operator-virtual-ctrl-c-unresumable.md)
- [A virtual `resume` ran an edited `scenario.toml`](operator-virtual-resume-accepts-edited-scenario.md)
- [`resume` and `fork` dropped most of `arrivals.csv`](operator-virtual-resume-loses-arrivals.md)
- [After a coordinator was killed while its hosts started, every `resume` failed](operator-waiting-host-ignores-release.md)
- [`resume` missed a changed key, and a host refused a key file that it can write again](restore-changed-secret-file.md)
- [An empty `audited-slot.json` released unaudited shards](restore-empty-audited-slot-releases-unaudited-shards.md)
- [One fast clock hid the payload delay of another validator](restore-fast-clock-hides-other-validator-delay.md)
- [A host did not wait for the ports of its killed processes](restore-killed-process-holds-port.md)
- [A run of 0.2.0 could not be resumed after an early power loss](restore-unwritten-evidence.md)
- [After two killed `resume` commands, each further one waited 30 s and exited with 2](restore-waits-for-shared-host.md)
- [`diff` understated the traffic and profit of an interrupted run](results-diff-interrupted-run-per-slot-metrics.md)
- [After two interrupts and a kill, a traced live run reported a changed `arrivals.csv`](results-resume-false-changed-arrivals.md)
- [`resume` refused a run whose clocks had been ahead](results-resume-refuses-clocks-ahead.md)
- [A virtual run could not be resumed after SIGTERM](results-virtual-resume-refuses-after-interrupt.md)
- [`resume` beside running hosts of 0.5.0 waited without a message](resume-beside-old-hosts-is-silent.md)
- [`resume` on one machine left the slots of stopped nodes unmarked](resume-ignores-failure-log.md)
- [A resumed recorder gave other verdicts on availability](resume-loses-custody-auditor-state.md)
- [A resumed recorder counted a clock offset as a proof's delay](resume-loses-schedule-reader-state.md)
- [`resume` sealed an edited `manifest.json` again](review-resume-reseals-edited-manifest.md)
- [A proposer sent no shard if only the withholder's bid had arrived](spread-presumed-without-bids.md)
- [After a short write outage, a run needed 8 to 20 resumes](storage-past-write-errors-fail-resumes.md)
- [One failed write in `resume` destroyed `genesis.json`](storage-resume-destroys-genesis.md)
- [`resume --bundle` with the first bundle gave two joined hosts one address](t4ops-first-bundle-duplicate-host-address.md)
- [`resume --hosts` gave two hosts one address, and a correct run exited with 1](t4ops-stale-join-address-false-violation.md)
- [The hosts did not record the end of a run with unsaved slots](t4ops-stalled-run-not-marked-complete.md)
- [`resume --no-launcher` used the hosts of a killed command with a wrong directory](tlast-no-launcher-adopts-mistyped-hosts.md)
- [An interrupted `resume` kept its wrong `--hosts`](tops3-interrupted-resume-keeps-wrong-machines.md)
- [A kill during the first stamps of the stores blocked `resume`](tops3-kill-during-store-creation-blocks-resume.md)
- [The late hosts of a killed `resume` failed the next one](tops3-late-hosts-fail-next-resume.md)
- [A standby took the running hosts of another release for exited](tops3-standby-misses-running-old-release.md)
- [An interrupted `resume` left a run of 0.6.0 that neither release could finish](tops3-upgrade-interrupt-blocks-both-releases.md)
- [A damaged `start-files.json` replaced the intact `bundle.json`](tresume-damaged-start-files-replace-bundle.md)
- [The joining process of an ended `resume` joined under the next one](tresume-interrupted-resume-leaves-joining-host.md)
- [The late hosts of a killed command still failed the next `resume`](tresume-late-hosts-still-fail-next-resume.md)
- [`resume --no-launcher` ended the hosts that the user had started](tresume-resume-ends-hosts-started-by-user.md)
- [An interrupted `resume` denied a generation that the logs had](tresume-resume-is-admitted-after-interrupt.md)
- [`wall_seconds` included protocol time after a `resume` on several hosts](unreleased-wall-seconds-after-resume.md)
