# A stopped host that continued after its failover renewed its lease

**Found by.** An independent test of failovers, by a model.

**Symptom.** For about a second, its nodes reported a `run_time_ms` that was 8 s old.

**Cause.** The mesh leaves the stops of its own process out of the silence of a peer, so every peer seemed to have just been heard.

**Fix.** `SilenceTracker` measures from the last message that is known to be recent. After a stop of over a second, the messages of the next second do
not count, because they may have waited in a socket.

**Where else.** A buffered request of the coordinator renewed the lease in the same way, and is now ignored too. The lease uses the monotonic clock,
so it does not see a suspension of the machine that also stops that clock; that case was not tried.

**Test.** `continued_host_renews_its_lease_only_with_messages_that_follow_the_stop`, which fails without the fix.

**Script.** The unchanged script passed in 5 of 5 runs.

**Cost.** After a stop that outlasts the lease without a failover, `run_time_ms` is null for about a second longer.
