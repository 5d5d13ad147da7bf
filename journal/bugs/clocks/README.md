# Bugs: clocks

- [A wiped node with a slow clock was caught up too early](history-caught-up-rollback-slow-clock.md)
- [The wall clock went back across Ctrl-C and `resume`](history-wall-run-time-decreases.md)
- [A wall-clock run on several hosts exited without a request (no bug)](lead-wall-clock-run-exits.md)
- [On the wall clock, a host that returned after the final slot was stopped before it recovered](operator-wall-late-host-restart-incomplete.md)
- [A corrected step back of a host's clock disabled a node that was paused earlier](step-back-after-pause-mutes-node.md)
- [A corrected forward step of a host's clock disables its nodes for the length of the step](wall-corrected-step-freezes-nodes.md)
