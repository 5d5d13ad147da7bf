# After every builder lost its disk, the chain stopped for up to 218 slots

**Found by.** An independent test of the protocol core, by a model. The [unreleased work](../../decisions/unreleased-fixes.md) had found it on slow links.

**Symptom.** The manual promises 6 slots on the default links. With few validators or large payloads it took far longer.

**Causes and fixes.**

| Step | Cause | Fix |
|---|---|---|
| 1 | All builders downloaded the chain, the snapshot and the same payloads at once. | Builders start in the order of their indices, by the bytes that each stage needs. Later ones get the chain and the state from earlier ones. |
| 1 | On slow links, a sync request timed out before its answer, one peer supplied the whole chain, and repair competed with it. | The timeout includes the transfer, up to 16 validators supply later segments, and repair waits for the chain. |
| 2 | The replay's window grew from 3 over several slots, counted completed payloads, and drained after every 64 blocks. | It opens fully after the first payload if the uplinks allow that, counts only outstanding payloads, and reads 512 blocks. |
| 3 | An interval held up to 512 MB of payloads, or 4 GB at 16 MB. Three validators need over three slots to send 512 MB twice. | An interval has at most 128 slots and 256 MiB. |

Step 1 is from the unreleased work. The table has the empty slots after a crash in slot 510, from one virtual run each.

| Validators, builders, payloads | 0.4.0 | Step 1 | Step 2 | Step 3 |
|---|---|---|---|---|
| 100, 40, default | 7 | 7 | 6 | 3 |
| 7, 40, default | 29 | 7 | 5 | 4 |
| 4, 40, default | 65 | 6 | 5 | 4 |
| 4, 3, 2 MB | 11 | 7 | 6 | 3 |
| 7, 40, 2 MB | 110 | 8 | 6 | 5 |
| 3, 40, 2 MB | 218 | 9 | 8 | 5 |
| 100, 40, 2 MB | | 10 | 8 | 4 |
| 100, 4, 16 MB | | 21 | 14 | 4 |

Step 2 first opened the window at once. Seven of about 2,300 fuzz seeds then failed, because retrievals of expired payloads kept out those of the snapshot.

**Packet loss.** With 0.1% loss, 4 validators and 2 MB payloads, one builder needs 35 slots, and 40 need 380. Nodes do not know the loss, so their delays are too short.
We tried to let a builder pause after four slots of slow replay. That only moves the stall to the case in which the earlier builders are down, so we did not keep it.

| Pause in slots | All 40 builders up | Only builder 39 up |
|---|---|---|
| None | 380 | 46 |
| 4 x log2(index + 1) | 291 | 282 |
| 8 x index | 129 | Over 590 |

Heartbeats later made [such a pause](../protocol/builders-replay-under-packet-loss.md) work.

**Tests.** `crates/virtual/tests/builder_recovery.rs`. The cases `builders-recover-at-once`, `builders-replay-at-once`, `chain-from-one-slow-peer` and `repair-delays-slow-sync` fail on 0.4.0.
Their mutants are `c6-order`, `c6-replay-order`, `r3-read-ahead`, `r3-timeout` and `p4-after-sync`. The script passes.

**Cost.** Snapshots are twice as frequent by default, and 8 times with `payload.max_size = "16MB"`. A replaying builder holds up to 28 payloads instead of 14.
Builders [wait only for those that are running](../protocol/rules-recovery-waits-for-down-builders.md).
