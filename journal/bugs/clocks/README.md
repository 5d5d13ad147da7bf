# Bugs: clocks

- [With clocks ahead, a replay made unchanged records seem to be of another history](clients-generation-before-saved-slot.md)
- [Each clock step before genesis added a sequence of deadlines](core-drift-before-genesis-multiplies-deadlines.md)
- [Fast clocks below a quorum stalled finality long after their correction](fast-clocks-stall-after-correction.md)
- [A fork that changed a clock drift set the clocks back to zero](figures-fork-resets-clock-drift.md)
- [A wiped node with a slow clock was caught up too early](history-caught-up-rollback-slow-clock.md)
- [`resume` refused an intact run whose fast clocks had saved a future slot](history-resume-refuses-run-with-future-slot.md)
- [The wall clock went back across Ctrl-C and `resume`](history-wall-run-time-decreases.md)
- [A wall-clock run on several hosts exited without a request (no bug)](lead-wall-clock-run-exits.md)
- [On the wall clock, a host that returned after the final slot was stopped before it recovered](operator-wall-late-host-restart-incomplete.md)
- [With shifted clocks, `explain` had no timeline and blamed the build](review-explain-with-clock-offset.md)
- [A corrected step back of a host's clock disabled a node that was paused earlier](step-back-after-pause-mutes-node.md)
- [A corrected forward step of a host's clock disables its nodes for the length of the step](wall-corrected-step-freezes-nodes.md)
