# A clock that was behind still counted as a delay

**Found by.** An independent test of [the fix of delays under clock offsets](clock-offset-counted-as-delay.md), by a model.

**Symptom.** With one clock 400 ms behind, the proof's delay was about 1,000 ms, and under `sampling` the payload's exceeded the bound too. With all
clocks behind, so did the delay of evidence.

**Cause.** That validator commits the next block before its own deadline and freezes no view, which counted as a missing arrival. It also begins
to sample only at its own start of the slot. The delay of evidence began at the deadline in true time.

**Fix.** Such a validator has no missing arrival of an item that only a view reports. Its wait before it samples is no delay. The delay of evidence
begins at the deadline on the proposer's clock. Observations from slower clocks do reach that proposer late, so they still count.

**Tests.** `clock_that_is_behind_exceeds_the_bound_only_beside_a_delay` has each case with and without a real delay. It was not run without the fix.
The finder's script passes.

**Cost.** One more small entry in `evidence.bin` for such a slot.
