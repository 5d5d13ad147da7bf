# A sync behind a deep link queue violates recovery

**Status.** Fixed. An independent test by a model found it.

**Symptom.** A validator with a downlink of 300 kbit/s restarts with an empty disk after 600 slots.

| `network.max_queue_delay` | Result |
|---|---|
| One slot, the default | It catches up in 5 slots. |
| 5 s | 13 slots |
| 20 s | 57 slots |
| 120 s | Recovery is violated, on 3 of 3 seeds. With 300 extra slots it holds. |

**Cause.** The sync repeats its requests while their answers are queued. One trace has 745 requests and 17 MB of answers in 40 slots, for about five pages of 77 kB.
A deep queue drops no duplicate, so a new page takes more than five slots. The checker takes five saved slots without a page or a queue drop as a stopped sync.

**First attempt.** A retry waits while three pages are requested and unanswered. A request expired after a slot without any response. That fixed the reported case.
Slower links still failed: their requests expired while the responses were queued, and each late response then freed a newer request.

**Root cause.** A node took its uplink's rate for that of its downlink, so its timeout was a small fraction of the transfer time. It now knows its own downlink if that is the slower one.
The default links are unaffected. The limit on requests stays, because other traffic can take most of a downlink.

Slots to catch up, on three seeds:

| Downlink, queue | Before | With the limit | With the limit and the downlink's rate |
|---|---|---|---|
| 300 kbit/s, one slot | 4 to 5 | 2 | 1 |
| 300 kbit/s, 120 s | Violated | 2 | 1 |
| 100 kbit/s, 5 s | 25 to 27 | 16 | 4 |
| 100 kbit/s, 120 s | Violated | Violated | 4 |
| 60 kbit/s, 120 s | Violated | Violated | 7 to 9 |

**Option not built.** A timeout that follows the measured response time lets a Byzantine peer slow the sync without limit, by answering just in time.

**Test.** `sync_behind_a_deep_link_queue_is_no_violation` has all three rates.
