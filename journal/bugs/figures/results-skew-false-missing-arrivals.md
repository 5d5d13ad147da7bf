# Under clock skew, arrivals that happened counted as missing

**Found by.** An independent test of research results, by a model.

**Symptom.** With a skew of 10% and a deadline of 99%, every block arrived within 115 ms, but `block_p99_ms` was empty, and `search` confirmed that it exceeds 500 ms.

**Cause.** A validator whose clock is behind commits the next block before its own deadline, so it freezes no view and reports no arrival. The checker allowed
for that only under `clock-offset`.

**Fix.** A validator without a view that prevoted or refused a block by the prevote deadline had that block, so its arrivals are unmeasured and not missing.
One that receives the block only after its prevote deadline, and then freezes no view, still counts as missing, because the evidence does not show that arrival.

**Test.** `validator_without_a_view_misses_no_arrival_if_it_prevoted`, which fails without the fix. Its twin without the prevote still counts as missing.

**Cost.** The percentiles of such a slot cover only the validators with a view.
