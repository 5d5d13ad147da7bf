# One fast clock hid the payload delay of another validator

**Found by.** An independent test of [an earlier fix](../figures/results-fast-clock-false-delays.md), by a model.

**Symptom.** Under `sampling`, a validator whose clock was 1 ms ahead received nothing. Beside a clock that was 880 ms ahead, no slot exceeded the delay bound, instead of 35.

**Cause.** The missing arrival of every fast validator counted only up to the deadline of the fastest clock.

**Fix.** The evidence holds the offset of each fast clock. The lower limit of the delay ends at the latest deadline at which the p99 arrival was still missing.

**Where else.** No other figure used the slot's highest offset.

**Test.** `fast_clock_does_not_hide_the_missing_payload_of_a_clock_with_a_lower_offset` failed before the fix. The script passes on both engines.

**Cost.** 12 bytes of evidence in each slot for each fast clock. The entry that it replaces was in no release.
