# `follow_records.py` exited after it had been suspended

**Found by.** An independent test of the clients, by a model.

**Symptom.** After SIGSTOP for 65 s, it exited with "no node has served slot 4", although every node served that slot.

**Cause.** Its timeout of 60 s counted the suspension, and was checked before any node was asked again.

**Fix.** The timeout sums the attempts since the last record, and each counts with at most 20 s.

**Where else.** The stall timeout also counts a suspension, but only makes the client switch node.

**Test.** `test_continues_after_a_suspension_longer_than_the_run_timeout` uses a simulated clock and mocks of the example's dependencies, and fails without the fix.
Its twin requires the exit after 60 s of silence. The finder's script passed 2 of 2 times.

**Cost.** None.
