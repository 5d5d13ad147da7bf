# A later clock fault hid a delay of samples

**Found by.** An independent test of the corrected figures, by a model.

**Symptom.** Samples of slot 10 were missing for 896 ms. If the validator's clock was set back by 10 s in slot 12, the row had 207 ms, and `delay_bound` listed no slot.

**Cause.** [An earlier fix](corrected-slow-clock-counts-as-delay.md) counted every forward step over the slot's readings as skipped time, also if the clock had shown them before.

**Fix.** A step skips only the readings above the highest one that the clock has shown.

**Cost.** None.

**Test.** `later_clock_fault_hides_no_delay_of_samples`.
It was seen to fail without the fix.
