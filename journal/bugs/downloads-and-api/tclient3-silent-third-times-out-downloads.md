# Downloads timed out while a third of 1,000 validators were silent

**Found by.** An independent test of the clients, by a model.

**Symptom.** With 333 of 1,000 validators suspended, 76 of 180 downloads got `503 payload_timeout`. With the same validators killed, all succeeded.

**Cause.** A node has 64 connections for shards. A request to a silent validator kept one for 2 s, so the hedged requests only queued behind it. Each download asked the same silent validators again.

**Fix.** `ResponseTimes` remembers the validators whose latest connection got no response, and a download asks them last. While requests wait, stalled connections among the younger half are aborted. A connection
is stalled after 250 ms and four mean response times, so a network that is only slow soon loses none. The finder's script then gave 180 of 180, with a median of 0.17 s and a maximum of 1.79 s.

**Limit.** By arithmetic, a node still learns of only about 128 silent validators a second. With a silent third of 10,000, its first download can time out, and the later ones do not.

**Test.** The tests of `response_times` drive the policy in simulated time. `silent_third_delays_only_the_first_downloads_and_none_beyond_the_timeout` failed with eviction and sorting disabled. Only the finder's script,
which failed in 2 of 2 runs before the fix, covers the use of the policy in `ShardFetcher`.

**Cost.** A response that takes four times the mean can be aborted while other requests wait, and is requested again after 2 s.
