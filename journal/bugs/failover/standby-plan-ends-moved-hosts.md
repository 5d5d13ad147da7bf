# A standby's plan ended the hosts of a `resume` that moved a joined host

Found by an independent test of the latest fixes, by a model, and reproduced on the real programs. It is a regression of [the fix for a missed move](standby-misses-moved-hosts.md).

**Symptom.** A standby waited while `resume --hosts` moved a joined host, and that `resume` was suspended for 4 s after its launch. The healthy hosts exited with "has changed the hosts' addresses", and `resume` exited with 2.

**Cause.** A standby sends its plan to each host that has had none in two polls. The move had no generation yet, so that plan had the earlier address. A host takes any difference for an outdated bundle.

**Fix.** The standby asks the waiting host for its joined hosts, and sends those addresses. It adds only the hosts that this host lacks, and sends no addresses of the initial hosts. It sends no plan to a host that would refuse its build.

**Cost.** One more request before each such plan.

**Limit.** A host compares addresses only in its first plan. If that is a standby's, a host whose bundle is outdated does not exit, and keeps the addresses of that bundle.

**Tests.** `standby_sends_a_waiting_host_no_address_that_differs_from_its_own` and `standby_sends_no_plan_to_a_waiting_host_of_another_build` failed without the fix.
