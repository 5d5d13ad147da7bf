# A builder that wins more often than its pilots did can bid far above its chance

**Status.** Open. No fix was tried.

**Found by.** An independent test of the fixes to bids, by a model.

**Symptom.** Two `fit-deadline` builders have uplinks of 10 and 3 Mbit/s, proofs of 1 MB and 2% packet loss. Under seed 7, the faster one wins all 80 slots. Its bids assume about 47 proven blocks, and 5 are proven.
Version 0.6.0 assumes 44 and proves 36. Of eight seeds, four have a clearly larger error than in 0.6.0, and one has a smaller one.

**Cause.** It was not traced. Since [each group has its own pilots](settle-rare-slow-builder-bids-as-certain.md), the slower builder bids less, so the faster one wins more slots than in its pilots. Its uplink then probably
[stays congested](../gossip-and-links/tcore2-builder-uplink-congestion-persists.md).

**Not undone.** With one budget for all builders, a slow one bid as if certain and lost every block, on an uncongested network too.

**Test.** `builder_that_wins_every_slot_bids_by_its_chance` in `crates/virtual/tests/congested_builders.rs` is expected to fail.
