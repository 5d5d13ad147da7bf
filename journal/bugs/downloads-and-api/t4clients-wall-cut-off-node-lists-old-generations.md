# On the wall clock, a cut-off node called valid records another history

**Found by.** An independent test of the clients, by a model. Version 0.6.0 has the bug too.

**Symptom.** One of five hosts was cut off, and the restart of another began a generation. The cut-off nodes answered `/v1/generations` without it, which tells a client that the run was restored.

**Cause.** Only the protocol clock had a lease, so a host on the wall clock never doubted its list.

**Fix.** A host on the wall clock now has a lease for its generations. Only the coordinator's requests renew it, because the peers' heartbeats also reach a host that a generation has left out.
The supervisor already waits for the expiry of leases. `run_time_ms` does not depend on this lease: the wall clock runs on and no node moves. The manual had promised null there, and now names the other clocks.

A first version gave the old list for 0.2 s after the cut, between the coordinator's first request and its fence. An expired lease is therefore renewed only after 3 s of requests.

**Tests.** `node_that_hears_no_coordinator_lists_no_generations_on_the_wall_clock` failed without the fix. `expired_wall_lease_is_renewed_only_after_the_rejoin_delay` came with it.

**Cost.** Under `wall` on several hosts, `/v1/generations` answers 503 while the coordinator is down, or lags so far that it asks for no events.

**Later.** The old list returned if the coordinator asked a host for events without fencing it, as [on a stalled disk](tapi-wall-stalled-disk-lists-old-generations.md).
