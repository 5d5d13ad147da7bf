# A cut between hosts marked no slot on the wall clock

**Found by.** An independent test of several hosts, by a model.

**Symptom.** A host that still answered the coordinator was cut off from its peers. Eight empty slots counted as results, and availability
was reported as violated.

**Cause.** Nothing watched the links between hosts on the wall clock.

**Fix.** The hosts run the mesh for its heartbeats alone, now every 250 ms. A link that is silent for a second is cut from its last
heartbeat on. Each batch of events carries the cuts, and the time before which they are certain, and the check waits for that time, so the
first slots of a cut are marked too. The hosts that explain the broken links of a slot are recorded as `host-unreachable`. A shorter
interruption is not noticed, as for the link to the coordinator.

**Where else.** A host that is down while no coordinator runs is now marked from its end on, because its peers keep the cut.

**Test.** `host_failures::host_that_is_unreachable_on_the_wall_clock_marks_slots_also_if_no_coordinator_sees_it`, which fails with the
binary of 0.4.0, and the unit tests in `link_cuts.rs`.

**Script.** The unchanged script passed in 5 of 5 runs.

**Cost.** On the wall clock, each pair of hosts has a connection with four small messages a second in each direction.
