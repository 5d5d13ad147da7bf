# A host that receives only small packets stops the run, without a failover or a cause

**Status.** Open. No fix was tried.

**Found by.** An independent test, by a model.

**Symptom.** Every packet above 1,000 bytes to one of three hosts was dropped, as behind a wrong MTU. In 3 of 3 runs the clock waited until `--host-timeout` "for its hosts, which
all answer and report no cause". No data was lost. If the host receives no packet at all, its nodes move and the run completes.

**Cause.** The mesh replaces a connection that has been silent for 3 s. The handshake and the first heartbeat of the new one are small, so they arrive and reset the silence,
and the repeated frame is lost again. The peer is thus never listed as silent for long. That the coordinator's polls also stay small enough is inferred from the message.

**Test.** `keeps_listing_peer_whose_large_packets_are_lost` in `crates/live/channel/tests/channel/mesh.rs` is expected to fail. A proxy drops the large reads. The test waits for
one or two reconnections, which take 3 s each.
