# Bugs: client history

- [The recorder took an upgraded run for another chain](api-history-upgrade-taken-for-other-chain.md)
- [`slotsim-history record` appended to the history of another chain](clients-history-appends-other-chain.md)
- [`slotsim-history` took a burst to a lagging node for a rollback](clients-history-burst-false-rollback.md)
- [A backward step of the system clock gave false violations in a history](clients-history-clock-step-false-violation.md)
- [`slotsim-history` reported lost transfers while the nodes' clocks were ahead](clients-history-clocks-ahead.md)
- [`slotsim-history` took the connection limit for a violation](clients-history-connection-limit-false-violation.md)
- [`slotsim-history` blamed a node that it had not asked](clients-history-false-recovery.md)
- [`slotsim-history` passed availability although downloads failed](clients-history-ignores-timeouts.md)
- [An interrupted recorder left a correct run incomplete](clients-history-interrupted-recorder.md)
- [The history checker required an expired payload from a node that lagged](clients-history-lagging-node-false-violation.md)
- [The history checker blamed a node that caught up as the run ended](clients-history-late-catch-up-false-violation.md)
- [`slotsim-history` sent requests to another run](clients-history-outlives-run.md)
- [A node answered `payload_unavailable` after a pause, without having tried](clients-history-pause-false-violation.md)
- [`slotsim-history record` followed another run on the same ports](clients-history-records-other-run.md)
- [`slotsim-history` could not pass a run with retention](clients-history-retention.md)
- [`slotsim-history` passed an unaudited session on the audit of an earlier one](clients-history-reuses-old-audit.md)
- [A sender of `slotsim-history` repeated a refused transfer for ever](clients-history-sender-stuck.md)
- [`slotsim-history` reported lost transfers if payloads had 208 to 211 bytes](clients-history-small-payloads.md)
- [`slotsim-history` accepted records that nobody had signed](clients-history-unsigned-chain.md)
- [The history checker judged a failed download by interpolated slots](history-interpolates-slots.md)
- [One refused status request excused a hung download](refused-status-excuses-download.md)
- [`slotsim-history` accused a node that had just restarted](tclient3-history-false-recovery-after-late-restart.md)
