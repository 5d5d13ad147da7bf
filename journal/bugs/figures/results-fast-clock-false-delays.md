# A clock that was ahead counted as a delay

**Found by.** An independent test of results, by a model.

**Symptom.** With three of ten clocks ahead, the delay of evidence exceeded the bound in 20 of 100 slots, and under `sampling` the payload's did in 68.

**Cause.** [The delay of evidence](results-slow-clock-false-proof-delay.md) began at the deadline of a fast proposer, before the others had sent their observations. A validator that samples
reports arrivals until its own deadline, but the lower limit of a missing arrival was the deadline in true time.

**Fix.** A proposer's lead counts only as far as Q clocks share it. For a fast clock, the lower limit is the deadline minus the slot's highest offset.

**Where else.** Full payloads and proofs are reported after the deadline too.

**Test.** `clock_that_is_ahead_exceeds_the_bound_only_beside_a_delay` fails without the fix, and has each case with a real delay too.
The script passes.

**Cost.** A further kind of entry in version 5 of the evidence.
