# A builder that won more often than in its pilots bid far above its chance

**Found by.** An independent test of the fixes to bids, by a model.

**Symptom.** Two `fit-deadline` builders have uplinks of 10 and 3 Mbit/s, proofs of 1 MB and 2% packet loss. Under seed 7, the faster one won all 80 slots. Its bids assumed about 47 proven blocks, and 5 were proven.
Version 0.6.0 assumes 44 and proves 36. Of eight seeds, four had a clearly larger error than in 0.6.0.

**Causes.** Since [each group has its own pilots](settle-rare-slow-builder-bids-as-certain.md), the slower builder bids less, so the faster one wins more slots than its `win_shares` say.

1. Its retries of each proof then [kept its uplink congested](../gossip-and-links/tcore2-builder-uplink-congestion-persists.md). With that fixed, 43 blocks were proven.
2. Its pilots had gaps between its blocks, in which the backlog drained, and the run had none. This also happens without retries, and in 0.6.0. A builder with a win share of 2%, an uplink of 4 Mbit/s and payloads of 2 MB
   won every slot because its rival proved too slowly. It bid as if certain, and lost 79 of 80 blocks.

**Fix.** After the pilots, the calibration finds the highest bid of up to 512 slots of the run. If a group wins over 20 points more of them than of its pilots, those are repeated with the higher share, until no group does.

Each cell has the sum of the bids as shares of the values, and the blocks that were not no-ops. A bid is 80 to 100% of the break-even bid, so the first figure should be slightly lower.

| Scenario and seed | 0.6.0 | Before | After |
|---|---|---|---|
| Packet loss, 1 | 40, 51 | 42, 31 | 48, 64 |
| Packet loss, 2 | 43, 63 | 45, 38 | 51, 67 |
| Packet loss, 4 | 42, 37 | 40, 23 | 45, 40 |
| Packet loss, 7 | 41, 36 | 44, 5 | 49, 46 |
| Slow rival, 1 | 65, 1 | 64, 1 | 37, 49 |
| Slow rival, 2 | 65, 1 | 63, 1 | 23, 28 |

Under packet loss, five of eight seeds bid 16 or 17 blocks below the outcome, and none more than 5 above it. Version 0.6.0 bids 11 to 20 below it in four seeds.

**Cost.** A group whose share rises has its pilots again, at most four times. The share never falls, because the group could then win every slot again. A group that loses the slots after its second pilots therefore bids too little for the few that it still wins.
Scenarios with one group are unchanged.

**Tests.** `builder_that_wins_every_slot_bids_by_its_chance` in `crates/virtual/tests/congested_builders.rs` was an expected failure, and shows the first cause. `builder_that_wins_above_its_win_share_bids_by_its_chance` shows the second.
In its scenario, the program with only the first fix assumed 64 blocks and proved 1.
