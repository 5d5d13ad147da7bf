# A stopped host that continued after its failover renewed its lease

**Found by.** An independent test of failovers, by a model.

**Symptom.** For about a second, its nodes reported a `run_time_ms` that was 8 s old.

**Cause.** The mesh leaves the stops of its own process out of the silence of a peer, so every peer seemed to have just been heard.

**Fix.** `SilenceTracker` measures from the last message that is known to be recent. After a stop of over a second, the messages of the next second do
not count, because they may have waited in a socket.

**Where else.** A buffered request of the coordinator renewed the lease in the same way, and is now ignored too. The lease first used `CLOCK_MONOTONIC`, which
stops while a machine is suspended. We emulated that with a preloaded library that subtracts the stop from that clock, and 73 of 110 answers were 8 s old.
The lease now uses `CLOCK_BOOTTIME`, and none is. `lease_expires_during_a_suspension_of_the_machine` tests that in a time namespace, and fails with `CLOCK_MONOTONIC`. A hypervisor that
stops both clocks leaves the host no sign of the pause.

**Test.** `continued_host_renews_its_lease_only_with_messages_that_follow_the_stop`, which fails without the fix.

**Script.** The unchanged script passed in 5 of 5 runs.

**Cost.** After a stop that outlasts the lease without a failover, `run_time_ms` is null for about a second longer.
