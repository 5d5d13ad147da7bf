# Host 0 never learned of its failover

**Found by.** An independent test of several hosts, by a model.

**Symptom.** After the coordinator had moved to another machine, a host 0 that returned kept its nodes running beside their replacements.

**Cause.** The coordinator stopped polling an excluded host, a moved coordinator has no plan service, and a host follows only lower indices.

**Fix.** The coordinator sends the plan to an excluded host until it answers. A host that no coordinator polls also asks all other hosts in
turn, and adopts a plan that excludes it.

**Where else.** Neither path depends on the index or on the plan service, which covers a host whose lower indices are all lost and a second
coordinator on one machine.

**Test.** `coordinator_sends_the_plan_to_an_excluded_host` and `host_0_learns_its_exclusion_from_a_host_with_a_higher_index`. They use the
new code, and were not run without it.

**Script.** The unchanged script passed in its one run on the final fix.

**Cost.** One connection attempt a second for each lost host. The protocol between hosts has a new version, so all processes of a run need
one release.
