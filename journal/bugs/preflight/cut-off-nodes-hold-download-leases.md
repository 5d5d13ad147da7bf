# Nodes that a partition cut off held all download leases

**Found by.** An independent test of the API, by a model. [The download leases](preflight-omits-faults-links-and-clients.md) had caused it, and no release had it.

**How it showed.** With one client on each of 40 cut-off validators of 130, the downloads from the majority took a median of 9.4 s. Some got `overloaded`, and so did the run's probe.

**Cause.** A retrieval kept its node's lease until its timeout, even if it could ask too few validators.

**Fix.** While another node waits, a retrieval is preempted if the faults leave it too few sources, or if no shard has arrived for 0.5 s. It drops its shards, waits for sources without a lease, and starts
again within the same timeout. The time grows to 1 and 2 s, so that slow validators can still complete it. The same frees the only permit of a node without a concurrency lease.

**Cost.** A preempted retrieval fetches its shards again. Without a waiter nothing changes.

**Test.** `retrieval_without_progress_releases_the_lease_for_a_waiting_node_and_continues_later` failed with the preemption disabled.
In the finder's run the majority now served 904 of 904 downloads within 0.13 s, and those of the minority failed after 10 s.
