# One node that was killed during the start ended the run

Found by an independent test of client histories under failures, by a model.

**Symptom.** `start-up failed: validator 0 ended unexpectedly in slot 0`, in a run that was in another slot.

**Cause.** Every exit before the start of the clock was fatal.

**Fix.** A node that a signal from outside ends is started again, and its fifth failure stops the run. Before the clock runs, the exit is
reported and marks no slot. A node's own error still ends the start at once, because it would repeat. The message has the slot of the
interruption.

**Where else.** The first start of a run and of a host take the same path.

**Test.** `resume::node_that_is_killed_before_the_clock_starts_is_started_again`. It fails with the program of 0.4.0. The script passes.

**Cost.** None.
