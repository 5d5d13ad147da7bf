# `resume --bundle` with the first bundle gave two joined hosts one address

Found by an independent test of the operator's tools, by a model.

**Symptom.** Host 3 joined on one machine, `resume --hosts` moved it, and host 4 then joined on that machine. `resume --bundle` with the bundle of the run's start exited with 2, also when repeated. If the hosts still ran, it took the healthy host 3 for lost.

**Cause.** The log has only the address at which a host has joined, and a later join can have the same one. The launcher's joining process could also hold the address of such a host, which only the coordinator knew, and then neither started.

**Fix.** `ClusterSettings::learn_hosts` gives a host an unused port if an earlier host or the coordinator has its address. The result depends only on the earlier hosts, so the coordinator and the hosts agree. `resume --bundle` also asks the admitted hosts for the current addresses before it reads the log. A host that waits for its admission tells a joining process the hosts of the coordinator's plan, so that process continues the host whose address it has. [Requests name their host](t4ops-stale-join-address-false-violation.md).

**Cost.** `resume --bundle` sends one more request to each host, which waits for up to 5 s for a stalled one.

**Related.** [A later join reset the address of a moved host](../failover/later-join-resets-moved-address.md), and [a standby missed a move](../failover/standby-misses-moved-hosts.md).

**Tests.** `logged_address_of_another_host_is_replaced_in_any_batch_size`, `waiting_host_tells_a_joining_one_the_hosts_of_the_plan` and `takeover_gets_the_addresses_of_joined_hosts_from_admitted_hosts` failed without the fix.
