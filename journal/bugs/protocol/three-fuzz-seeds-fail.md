# Three fuzz seeds fail

**Status.** Open. No fix was tried, and no cause was traced. The mistake may be the product's or the fuzzer's.

**Found by.** The fuzzer, among the seeds from 4000000 on. Commit b08e8b06 fails the same three scenarios.

| Seed | Failure |
|---|---|
| 4000348 | An honest block is a no-op with the reason `data-uncertain`. |
| 4005495 | An honest block is a no-op with the reason `payload-late`. |
| 4003355 | A slot is empty with the reason `block-late`, and its `loss_cause` of `clocks-differ` contradicts the row. |

**Test.** `open_bugs` of `slotsim-fuzz` has an expected failure for each.
