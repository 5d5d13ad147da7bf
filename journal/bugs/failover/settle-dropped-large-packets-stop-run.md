# A host that received only small packets stopped the run, without a failover or a cause

**Found by.** An independent test, by a model.

**Symptom.** Every packet above 1,000 bytes to one of three hosts was dropped, as behind a wrong MTU. In 3 of 3 runs the clock waited until `--host-timeout` "for its hosts, which
all answer and report no cause". No data was lost. If the host received no packet at all, its nodes moved and the run completed.

**Cause.** The mesh replaces a connection that has been silent for 3 s. The handshake and the first heartbeat of the new one are small, so they arrived and reset the silence,
and the repeated frame was lost again. The peer was thus never listed as silent for long.

**Fix.** A peer is listed while nothing but the start of a connection arrives. That start is the first heartbeat, and less than one large packet of a frame.

That alone can remove the wrong host. If only one peer has a large frame for the affected host, one link is broken, and the detector blames its sender.
An idle connection therefore pads its first heartbeat, and then one in eight, to 9,216 bytes. Every link to the affected host then breaks.

**Cost.** An idle connection carries 9 kB every 2 s in each direction. The wall clock's mesh has no frames, and no padding.

**Tests.** `keeps_listing_peer_whose_large_packets_are_lost` was expected to fail, and has kept its assertions. `keeps_listing_peer_of_whose_frame_only_the_start_arrives` and
`keeps_listing_idle_peer_whose_large_packets_would_be_lost` are new. All three were seen to fail without the fix. With the finder's script, the nodes of the affected host move and the run exits with 0.
