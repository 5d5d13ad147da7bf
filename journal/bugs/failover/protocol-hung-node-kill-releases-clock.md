# The kill of a hung node let the clock pass its missing events

**Found by.** An independent test of the protocol, by a model.

**Symptom.** Nodes hung for `--failover-timeout`, and their exits reached the agent late. With one node the run was disturbed by a `replay-mismatch`, as in 0.6.0.
Once [groups were replaced too](scale-three-hung-nodes-stop-run.md), the run reported false violations of validity and order.

**Cause.** A killed node is not settled, so the agent told the scheduler to wait for its next process. That wait begins at the input time, which on the guided schedule is slots ahead
of the node. Until the exit halted the clock, the checker took those slots without the node's events.

**Fix.** A node that has timed out keeps its state in the scheduler. Its unfinished inputs hold the clock until its exit is reported, as after a kill from outside.

**Not chosen.** Halting the clock before the kill also closes the interval, but a halted agent no longer reports for which node it waits, and a process in an uninterruptible sleep
can take any time to exit.

**Test.** `hung_node_holds_the_clock_at_its_unfinished_input_after_the_kill` was seen to fail without the fix.

**Cost.** None.
