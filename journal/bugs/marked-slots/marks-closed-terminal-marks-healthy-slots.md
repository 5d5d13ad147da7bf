# A closed terminal marked healthy slots

**Found by.** An independent test of the marking of slots, by a model.

**Symptom.** Under `--clock wall`, closing the terminal of a `slotsim host` gave a `node-stopped` and exit status 3.

**Cause.** The kernel sends SIGCONT with the hang-up, and since [an earlier fix](suspension-under-40-ms-unmarked.md) every SIGCONT counted as the end of a suspension.

**Fix.** The agent ignores a SIGCONT whose sender is the kernel.

**Where else.** `run` has the same agent. The kernel also continues a stopped job whose shell was killed. The gap in the event loop still shows that suspension if it lasted over a second.

**Test.** `sigcont_of_a_closed_terminal_ends_no_suspension`, which does not compile without the fix. In 5 of 5 runs, the script found no unplanned failure.

**Cost.** None.
