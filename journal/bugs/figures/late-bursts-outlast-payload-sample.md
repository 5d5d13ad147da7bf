# The chance of a payload that is late in bursts was far off

**Found by.** A model that compared bids with outcomes.

**Symptom.** With 8 MB payloads under `whole` gossip, the builders' chance differed from the share of proven blocks by up to 18 points.

**Cause.** Late slots come in bursts, and the 96 slots of the sample held only a few. Part of the difference was the run's own: the proven share of 180 consecutive blocks ranged from 34 to 55% within one run.

**Fix.** If the sample has both late and timely payloads of the late sizes, a second one of up to 576 slots replaces it. In six runs of 1,500 slots with 22 validators, the differences were
0, 2, 3, 7, 9 and 15 points before, and are 0, 1, 1, 2, 5 and 10 now.

**Cost.** Those slots, in runs whose payloads are sometimes late.

**Test.** `sample_of_payloads_spans_several_bursts_of_late_ones` in `crates/virtual/tests/theory/bids.rs`. It was written after the fix. Its first 96 slots give a share of 50% for a true 40%.
