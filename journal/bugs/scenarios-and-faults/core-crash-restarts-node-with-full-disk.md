# The end of a crash restarted a node whose disk was full

**Found by.** An independent test of the protocol core, by a model.

**Symptom.** An additional `crash` inside a `disk-full` made a virtual run recover a slot earlier than the live run.

**Cause.** The virtual engine did not remember that a failed write had stopped the node.

**Fix.** Both ways to restart go through one function, which waits for the end of both faults, as the host agent does. It also holds the
start during a pause that begins at the same time.

**Tests.** `end_of_a_crash_does_not_restart_a_node_that_a_full_disk_has_stopped`. The finder's script passes.

**Cost.** None.
