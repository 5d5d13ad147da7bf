# Bugs: scenarios and faults

- [The end of a crash restarted a node whose disk was full](core-crash-restarts-node-with-full-disk.md)
- [A fault that ended with a pause still applied after it](core-ended-fault-applies-after-pause.md)
- [The rounding of stakes moved a validator across a third](core-stake-rounding-crosses-third.md)
- [`diff` called the settings equal after `slotsim fault`](diff-ignores-fault-commands.md)
- [A new run of an earlier scenario format accepted a share without a node](earlier-format-share-selects-no-node.md)
- [`fault --end` missed a fault that was accepted while the clock waited](end-misses-accepted-fault.md)
- [A fault was accepted too late to apply](fault-accepted-too-late.md)
- [A later builder fault cancelled an earlier one](field-later-fault-cancels-earlier.md)
- [Any builder fault made a rational builder honest](figures-fault-disables-rational.md)
- [A longer fork that traced a new slot aborted](figures-fork-trace-panics.md)
- [A fault command that had failed was applied later](history-failed-fault-command-is-applied.md)
- [A fault without a node was named as injected](known-share-selects-no-node.md)
- [A `choose-winner` builder lost auctions](lead-choose-winner-loses-auctions.md)
- [One equivocating proposer made a run of 2,100 validators a hundred times slower](model-equivocation-slows-run.md)
- [A payload that was withheld forever was released after 64 blocks](model-withheld-payload-released.md)
- [A fault command to a suspended run was applied after it had failed](operator-failed-fault-command-applied.md)
- [A share of `recipients` that selected no validator was accepted](recipients-share-selects-no-node.md)
- [A refused fault command changed later rows](refused-command-is-applied.md)
- [A repeated partition panicked during the run](results-partition-groups-panic.md)
- [Random builders depended on the validator count](results-random-builders-depend-on-validator-count.md)
- [`split-view` leaked through a gossip mesh](results-split-view-leaks-through-mesh.md)
- [A shorter fork dropped a fault command](short-fork-drops-command.md)
- [A proven slot had the reason `split-view` and no `timely` view](split-view-without-timely-view.md)
- [A fork omitted a new fault with a `duration` and no `slots`](t4core-fork-drops-fault-with-duration.md)
- [A `relay_timeout` of 1 us made a run very slow](tiny-relay-timeout.md)
- [A `clock-drift` that ended exactly at a fork started again from its old offset](tlast-fork-restarted-drift-keeps-offset.md)
- [A fork moved the offset of a clock drift to a new drift that was listed before it](tpush-fork-new-drift-takes-offset.md)
- [A fork's new fault counted from slot 1 if it was listed before a fault with slots](tpush-fork-new-fault-takes-start-of-listed-fault.md)
- [A fork omitted a changed fault that had ended exactly at the fork's slot](tpush-fork-omits-fault-that-ended-at-fork.md)
- [A fork swapped the starts of two changed faults with the same nodes](tpush-fork-swaps-faults-with-same-nodes.md)
- [A fork omitted a new fault that was listed before another of its kind](tstudy-fork-new-fault-taken-for-changed.md)
- [A fork started a fault in progress again if it removed an earlier one of that kind](tstudy-fork-restarts-fault-in-progress.md)
