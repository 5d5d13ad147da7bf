# Nodes that a partition cut off held all download leases

**Found by.** An independent test of the API, by a model. [The download leases](preflight-omits-faults-links-and-clients.md) had caused it, and no release had it.

**How it showed.** With one client on each of 40 cut-off validators of 130, the downloads from the majority took a median of 9.4 s. Some got `overloaded`, and so did the run's probe.

**Cause.** A retrieval kept its node's lease until its timeout, even if it could ask too few validators.

**First fix.** While another node waited, a retrieval was preempted if the faults left it too few sources, or if no shard had arrived for 0.5 to 2 s. It dropped its shards and started again.
That [discarded healthy retrievals on a slow network](restricted-node-times-out-downloads.md).

**Fix.** The leases and the preemption were removed, with their tests, so no node's download waits for another node's.
The script that found the bug then got 896 of 896 downloads from the majority, with a median of 0.02 s.
