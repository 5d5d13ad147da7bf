# A failover started before the lost host's lease had ended

**Found by.** An independent test of failovers, by a model. Version 0.4.0, which has no lease, shows it too.

**Symptom.** The nodes of a cut-off host reported a `run_time_ms` that was 5 s old. Either `resume` had shortened `--failover-timeout`, or the host had lost its peers first and
the coordinator just before the failover.

**Cause.** The lease lasted 90% of the timeout in the host's own plan, from the coordinator's last request. The coordinator knew neither that timeout nor waited that long: it took a peer's report of silence for an expired lease.

**Fix.** The lease lasts 2.5 s, whatever the timeout, from the last moment at which the host heard the coordinator or all its peers. The new epoch starts 3 s after every member has accepted
the exclusion, unless the host had already been silent that long to both the coordinator and a peer. Keeping the long lease would have needed every timeout that any
coordinator ever sent, which an old copy of the run directory lacks.

**Where else.** The help text of `resume` named 30 s and 2 min as its defaults, although it keeps the run's timeouts. The finder also saw that a link's timer restarts when the coordinator loses one of its hosts.
That host is then lost after a full timeout of silence to the coordinator, which costs time and no answer, and is unchanged.
The failover can thus begin almost twice the timeout after the first cut. That breaks no promise, because the bound counts from the moment at which the host stops
answering the coordinator. A refused failover also starts its timeout again when one of the silent hosts returns, on purpose. The manual states both cases.

**Tests.** `failover_waits_for_the_lease_of_a_host_that_its_peers_still_answered` has a new case, and `lease_ends_before_a_failover_unless_the_coordinator_or_every_peer_is_heard` has the new durations. They were not run without the fix.

**Script.** The unchanged script passed in 5 of 5 runs for each trigger. Three runs of the second missed its window on a loaded machine, and failed over after 32 s.
Four more with the second cut at 17.9 to 18.8 s failed over on time and passed.

**Cost.** `run_time_ms` is null from 2.5 s instead of 27 s after a host has lost both the coordinator and a peer. The failover of a host that is only partly cut off takes up to 3 s longer.
