# A stop that ended before the agent got a core marked no slot

**Found by.** A model, which reproduced a limit that [an earlier fix](suspension-under-40-ms-unmarked.md) had left.

**Symptom.** Under `--clock wall` we held the agent's main thread for 0.7 s with `ptrace`, and stopped the only builder in that time. A slot was empty and unmarked.

**Cause.** The agent asked only which children are stopped now. A node takes every stop for a `pause` fault, so it reported no host delay either.

**Fix.** The agent also reads the kernel's record of a continuation (`WCONTINUED`), and counts that node as stopped since its previous look. It consumes the record of its own SIGCONT at once.

**Test.** `ended_stop_is_found_once_unless_it_was_a_pause`, which fails without the fix.

**Cost.** One more system call for each node and report. The marks of such a stop, and those of Ctrl-Z, can begin up to a second early.
