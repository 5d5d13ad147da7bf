# `follow_records.py` exited after it had been suspended

**Found by.** An independent test of the clients, by a model.

**Symptom.** After SIGSTOP for 65 s, it exited with "no node has served slot 4", although every node served that slot.

**Cause.** Its timeout of 60 s counted the suspension, and was checked before any node was asked again.

**Fix.** The timeout sums the attempts since the last record, and each counts with at most 20 s.

**Where else.** The stall timeout also counts a suspension, but only makes the client switch node.

**Test.** Only the finder's script, because the project's tests do not install the example's dependencies. It passed 2 of 2 times.

**Cost.** None.
