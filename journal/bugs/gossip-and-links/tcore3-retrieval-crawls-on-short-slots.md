# A reservation left a retrieval only parts that could not use the downlink

**Found by.** An independent test of the core, by a model. It was a regression from [the flow control](fuzz-retrieval-on-slow-downlink.md), and no release had it.

**Symptom.** With slots of at most 2 s at speedup 1 and payloads of 4 to 16 MB, a validator received 240 kB a slot on an idle link, and its retrieval failed.

**Cause.** The window of the parts takes any spread of round trips above `relay_timeout` for a queue, as [the earlier fix](tcore-reserved-retrieval-idles-link.md) still did. Jitter and a `delay` fault
have the same effect. That was fatal only because a reservation, or a saturated downlink, withheld the requests for whole shards for as long as any parts arrived.

**Fix.** A node measures the rate of its parts over each slot. While it is below a quarter of the downlink's measured rate, or of its configured one, the node makes no reservation and also requests whole shards.
This does not depend on why the parts are slow.

| Runs that violate availability; speedup 1, one validator down | 0.6.0 | Before | After |
|---|---|---|---|
| 120 validators, slots of 2 s, up to 16 MB | 0 of 4 | 4 | 0 |
| 12 validators, the same | 0 of 12 | 2 | 0 |
| The same with a delay of 200 ms in slots 20 to 60 | 0 of 12 | 12 | 0 |
| 40 validators, 2 s, up to 16 MB, a jitter of 100% | 0 of 12 | 7 | 0 |
| 40 validators, 1.2 s, 4 MB | 0 of 12 | 12 | 0 |
| 7 validators, the same | 0 of 12 | 10 | 0 |

On slow downlinks, the failed retrievals and the proven slots are unchanged in 15 scenarios of 20 seeds each (200 kB to 2 MB, each gossip mode, and `sampling`).

**Cost.** The rows of runs in which an overdue retrieval lasts over a slot can change. The window itself still stays small in these cases.

**Tests.** `large_payloads_stay_available_on_short_slots` has the second and fifth rows, which the program without the fix fails. The fuzzer never drew such settings, and now does in one seed of 50
(`generator/large_payloads.rs`). The program without the fix failed 6 of 40 such cases.
