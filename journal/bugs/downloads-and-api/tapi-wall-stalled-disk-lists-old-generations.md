# On the wall clock, a host with a stalled disk listed old generations

**Found by.** An independent test of the API, by a model.

**Symptom.** The disk of one of five hosts stalled, and the restart of another began a generation without it. Its nodes answered `/v1/generations` without that generation until the stall ended.

**Cause.** Every request for events renewed [the host's lease](t4clients-wall-cut-off-node-lists-old-generations.md), and the data service answers those on a stalled disk, which keeps the agent from its fence.

**Fix.** Each such request names the latest generation that the coordinator has begun to seal. It renews the lease only if the agent has been fenced for that generation. The supervisor
waits for the expiry of leases after the seal, so the lease ends before the generation starts.

**Tests.** `request_of_a_generation_that_the_host_lacks_does_not_renew_the_wall_lease` failed without the comparison. In the finder's run with a frozen file system, the node answered 503 from 0.7 s before the generation began.

**Cost.** Eight bytes in each request for events.
