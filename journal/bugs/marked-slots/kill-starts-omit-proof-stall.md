# Under `view-merge` and `omit-proof`, a kill can start an unmarked stall (open)

**Found by.** An independent test of recent fixes, by a model. Version 0.4.0 has it too.

**Symptom.** `prover.overrides` makes every proof late from slot 7, and `omit-proof` starts in slot 8. A SIGKILL of slot 7's proposer just before its slot leaves every slot
from 10 to the fault's end empty and unmarked, in 5 of 5 live runs. Without the kill they are no-ops. With `slow-builder` instead of the override they are marked.

**Cause.** The kill removes the block with the late proof, so the tip keeps a timely one and the chain stalls. [The earlier fix](view-merge-omit-proof-unmarked.md)
covers only a failure that avoids the stall.

**Attempt.** Commit 3e0e05b marked these slots, but also every stall under `omit-proof`, which brought back `history-builder-exit-marks-33-slots`.
The drawn proving costs of the marked slots could tell the two cases apart. That was not tried.

**Test.** None.
