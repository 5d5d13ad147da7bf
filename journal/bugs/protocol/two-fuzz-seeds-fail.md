# Two fuzz seeds lose an honest block

**Status.** Open. No fix was tried, and no cause was traced. The mistake may be the product's or the fuzzer's.

**Found by.** The fuzzer. Both cases have validators that do not forward.

| Seed | Failure |
|---|---|
| 4039535 | Under `committee`, with a threshold of 15 of 16, an honest block is a no-op with the reason `timely-proof-dropped`. The case passes under `view-merge`. |
| 4041402 | Under `announced` gossip, an honest block is a no-op with the reason `payload-late`. |

**Test.** `open_bugs` of `slotsim-fuzz` has an expected failure for each.
