# A node without a concurrency lease timed out downloads on a slow network

**Found by.** An independent test of downloads, by a model. [The leases that bounded the memory of downloads](preflight-omits-faults-links-and-clients.md) had caused it, and no release had it.

**How it showed.** Four hosts ran 20 validators on the wall clock, with 20 kB payloads and the default `payload.max_size`. Three busy nodes of a host kept its three concurrency leases, and a fourth got 24 requests.
With a round trip of 300 ms, 7 to 13 of them failed, and with 450 ms, 23. Before the leases all succeeded within 2.4 s.

**Cause.**

1. A node without a lease had one retrieval at a time, whatever the payload's size, and no holder yielded its lease.
2. A retrieval was preempted after 0.5 s without a shard, whatever the network's response time, so it was discarded just before its shards arrived.
3. A preempted retrieval counted as started, so its wait ended as `payload_timeout` instead of `overloaded`.

**Fix.** Both kinds of lease and the preemption were removed. Every node again has 32 retrievals, whatever the other nodes of its host do.

A limit on the bytes in retrieval was considered and not built. It would serve the small payloads of this case, but not payloads of `payload.max_size`. A retrieval takes two round trips, so a node with
memory for N payloads completes at most N in that time. Any lower N therefore fails, on some slow network, requests that 32 retrievals serve within the timeout. The same holds for nodes that take turns.

**Cost.** Clients can again exceed the preflight's memory estimate. A failed download in plain use was judged worse.

**Test.** The project has no new test that fails with the leases, because the options that enabled them are gone and the case needs a delay between hosts. The script that found the bug failed 12 of 24 downloads before the change, and none after it. The longest took 1.1 s with a round trip of 300 ms,
1.6 s with 450 ms, and 0.6 s with 100 ms and 64 requests (one run each, development build).
