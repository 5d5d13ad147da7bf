# The correction of a slow clock counted as a delay of samples

**Found by.** An independent test of the figures, by a model, which saw it once. It then showed in 6 of 138 random runs with clock faults under `sampling`.

**Symptom.** A clock was a slot behind until the end of its fault. On a network without delay, that slot had a `payload_delay_ms` of 896, which exceeds the delay bound.
With a correction in the middle of the slot it had 652.

**Cause.** A validator requests its samples when its clock reaches the slot, and waits for them until its deadline. A step forward skips a part of
that time. Missing samples still counted as missing for all of it, and samples that arrived counted as requested at the start of the slot.

**Fix.** The skipped time lowers the limit for missing samples, as the lead of a fast clock does. A request is no earlier than the step.

**Cost.** None. Only this column changes, and only under `sampling` with a clock fault.

**Tests.** `correction_of_a_slow_clock_is_no_delay_of_samples`, and its twin `correction_of_a_slow_clock_hides_no_delay_of_samples`.
The program without the fix gave 896, 652 and 896 ms in their three scenarios, which fails both.
