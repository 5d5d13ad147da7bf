# A suspension of under 40 ms marked no slot

**Found by.** A model, while it [fixed longer suspensions](verdicts-wall-short-suspension-unmarked.md).

**Symptom.** Under `--clock wall`, a short Ctrl-Z could delay a message past a deadline in a slot that counted as fault-free.

**Cause.** The agent ignored SIGCONT unless its event loop had a gap of more than twice its own wait.

**Fix.** Without such a gap, SIGCONT records the last two waits as the suspension.

**Where else.** The agent learns of a single node's stop from SIGCHLD, and missed one that ended before it got a core. That has [its own fix](wall-stop-ends-before-agent-runs.md).

**Test.** `sigcont_without_a_long_gap_is_a_suspension_during_the_last_waits` replaces an assertion of the opposite, which passed before the fix.

**Cost.** A SIGCONT to an agent that was not stopped marks slots too.
