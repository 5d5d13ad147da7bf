# Three hung nodes of one host were never replaced

**Found by.** An independent test of large runs, by a model.

**Symptom.** After SIGSTOP to three validators, no node got a new process, and `--host-timeout` stopped the run.

**Cause.** The watchdog took more than two silent nodes, or a hundredth of the host's, for a stall of the host, for however long
they stayed silent. The guard has a purpose: a thousand nodes that load a checkpoint on a few cores are all silent for a long time, and
killing them would only repeat the load.

**Fix.** Such a group now defers its timeout only while it makes progress: a node joins or leaves it, the main thread of one uses
CPU time, or one is in an uninterruptible sleep. A node that has spent the whole timeout in CPU time no longer counts, so nodes that spin are
replaced too. The group times out as a whole, so one replay replaces it.

**A failed attempt.** The first version gave every group one timeout, and the tests `stall_of_every_node_or_of_the_disk_costs_no_slot_*` failed: a pause of all nodes
of a host must only make the clock wait. Such a group now gets three timeouts, which by default is still less than `--host-timeout`. Those tests are unchanged.

**Not chosen.** Dropping the guard kills the nodes of an overloaded host. Asking whether the other nodes answer probes does not tell
the cases apart, because the nodes with small states finish loading first.

**Test.** `hung_nodes_time_out_together_however_many_they_are`. The previous test asserted that three silent nodes never time out, and passed.
`many_silent_nodes_do_not_time_out_while_they_share_the_cores_or_wait_for_the_disk` keeps what that assertion was for.

**Cost.** A group is replaced up to 3 s later than a single node, which is the time that the probes take to find all of it. While a group is silent, the agent
reads one file of `/proc` for each of its nodes every 1.5 s.
