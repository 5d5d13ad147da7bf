# A sync behind a deep link queue violates recovery

**Status.** Open. An independent test by a model found it.

**Symptom.** A validator with a downlink of 300 kbit/s restarts with an empty disk after 600 slots.

| `network.max_queue_delay` | Result |
|---|---|
| One slot, the default | It catches up in 5 slots. |
| 5 s | 13 slots |
| 20 s | 57 slots |
| 120 s | Recovery is violated, on 3 of 3 seeds. With 300 extra slots it holds. |

**Cause.** The sync repeats its requests while their answers are queued. One trace has 745 requests and 17 MB of answers in 40 slots, for about five pages of 77 kB.
A deep queue drops no duplicate, so a new page takes more than five slots. The checker takes five saved slots without a page or a queue drop as a stopped sync.

**Next step.** Limit the outstanding requests of a sync, as for shards. A longer limit in the checker would only hide the cause.

**Test.** `sync_behind_a_deep_link_queue_is_no_violation` is expected to fail.
