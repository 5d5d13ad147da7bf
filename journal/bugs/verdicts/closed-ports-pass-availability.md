# After one answer, closed HTTP ports left availability holding

**Found by.** An independent test of verdicts, by a model, which read it from the code. It was not shown on a cluster.

**Symptom.** If running nodes refused every connection after the client's first payload, the run still passed.

**Cause.** The client discarded failed connections, because the node may be down.

**Fix.** It reports them. The checker counts one toward the 16 final refusals unless the node was down or cut off in that slot or the one before.

**Where else.** A client that never got a payload already made a run of 64 proven slots incomplete.

**Tests.** `closed_ports_of_running_nodes_leave_availability_incomplete_after_an_answer` and `closed_port_of_a_node_that_is_down_is_no_refusal`. Neither compiles without the fix.

**Cost.** A further kind of retrieval result in the evidence of 0.5.0.
