# Downloads timed out after an outage had ended

**Found by.** An independent test of the clients, by a model. Version 0.6.0 has the bug too.

**Symptom.** Three machines of four rebooted within 33 s, and a client requested a payload from the fourth meanwhile. With every node ready again, that request and a new one for the same payload got `payload_timeout`.

**Cause.** The backoff of a shard request doubles up to 32 s, which is longer than a download's timeout. A request that failed after its hedge timeout waited for the end of that backoff,
and a new download joined the same retrieval.

**Fix.** The API repeats a request at most 2 s after it has ended without a shard, and abandons a handshake after 4 s. An open connection keeps its growing timeout, which slow networks need.
[A recovery](download-waits-with-the-clock.md) also restarts each collection.

**Test.** `request_that_fails_after_its_hedge_timeout_is_repeated_before_its_backoff_ends` failed without the fix. The finder's script passes (one run). The timeout of the handshake has no test.

**Cost.** A download that lacks shards opens up to one more connection to each failing validator every 2 s.

**Not covered.** A connection that is established and then stays silent still delays the next request to its validator by up to 32 s, unless a recovery begins.
