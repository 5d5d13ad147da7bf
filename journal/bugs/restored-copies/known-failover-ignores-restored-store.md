# A failover did not count restored stores as unrepaired

**Found by.** An independent test of the limits that the manual admitted, by a model.

**Symptom.** One host restarted with old copies of its stores, another was failed over, and six proven payloads were lost.

**Cause.** Only the node compared its store's fingerprint, and it started after the decision.

**Fix.** The agent compares the fingerprint when it starts, before each start of a node, and once a second while a node is down. A store
that is missing, replaced or unreadable counts as unrepaired until its node is ready. The survey of the shards in [the main
entry](../failover/hosts-failover-loses-proven-payloads.md) also finds damage that leaves the fingerprint unchanged.

**Where else.** The restart of a single node and `resume` pass the same check before the node's start.

**Test.** `host_failures::failover_counts_stores_that_were_replaced_while_their_nodes_are_down` does not pass with the binary of 0.4.0.

**Script.** The unchanged script passed in 5 of 5 runs.

**Cost.** A few system calls a second for each node that is down.
