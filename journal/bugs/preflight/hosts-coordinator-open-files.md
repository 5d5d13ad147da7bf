# Idle connections without a key ended the coordinator

**Found by.** An independent test of several hosts, by a model.

**Symptom.** About 1,100 idle connections took all descriptors, and the next write of a file ended the run.

**Cause.** The service accepted 4,096 connections before any authentication, and the coordinator of several hosts kept the soft limit of
1,024 files.

**Fix.** A service keeps at most 128 connections without a handshake, those of the mesh included. A further one closes the oldest from the
address that has the most, so idle or slow clients keep no peer out, and a timeout for the whole handshake is not needed. The coordinator
raises its soft limits.

**Where else.** The hosts' services use the same listener. A failed `accept` is now retried after a delay, also on the fault socket. The
nodes' transport on the wall clock already replaced its oldest connection without a handshake.

**Test.** `connections_without_a_handshake_are_bounded_and_keep_no_client_out`, which fails without the eviction.

**Script.** The unchanged script passed in 5 of 5 runs.

**Cost.** If more than 128 hosts connect within one handshake, some must connect again.
