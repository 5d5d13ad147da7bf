# The run's probe filled every node's download cache

**Found by.** An independent test of long and large runs, by a model.

**Symptom.** 300 validators with 2 MB payloads used 2,273 MB after 300 slots, against an estimate of 1,746 MB. The agent also grew with each
replay.

**Cause.** A node kept its last two downloads forever, and the probe downloads from a random node. The threads of each replay get other
arenas of glibc, which kept what they had freed.

**Fix.** At each observation deadline a node drops the payloads that nobody has requested since the previous one, and a validator then
releases its freed memory. The agent releases its freed memory after each replay.

**Also.** With 14 nodes and 20 kills the agent reached 220 MB. Limits of 8 and 2 arenas gave 112 and 67 MB, but make the switch's workers
share a lock. A download's memory still stays until the node's next deadline, so clients that query every node while the clock waits are
outside the estimate. The growth of builders from 22 to 60 MB in 50,000 slots was not examined.

**Test.** `cached_payload_is_evicted_after_a_period_without_a_request` tests the cache.
`node_drops_a_downloaded_payload_from_its_cache` failed without the fix. The finder's script measured 1,552 MB.

**Later.** That release was [only a partial fix](agent-retains-memory-in-arenas.md), and the estimate [allows for clients](preflight-omits-faults-links-and-clients.md).

**Cost.** A payload that is requested again after more than a slot or two is rebuilt again.
