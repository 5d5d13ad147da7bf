# A stall of stopped validators was blamed on the proposers

**Found by.** An independent test of the documented limits, by a model.

**Symptom.** After SIGSTOP of all validators under `--clock wall`, the summary said that the proposers were up.

**Cause.** Causes knew only crashes and `pause` faults.

**Fix.** A node with a `node-stopped` or `host-unreachable` report in a slot counts as paused in it.

**Where else.** The `loss_cause` of the empty slots uses the same set.

**Test.** `stopped_validators_are_the_cause_of_their_stall`. The tests were not run without the fix.

**Script.** The unchanged script passes.

**Cost.** None.
