# A forward clock step made a builder drop its blocked transfers

**Found by.** An independent test of the API, by a model. No release has it.

**Symptom.** After an injected `clock-offset` of two hours, an accepted transfer was gone within four slots.

**Cause.** The live engine reported a step after the first input on the stepped clock. A deadline or a transfer therefore took it for [a pause](api-paused-builder-keeps-expired-transfer.md).

**Fix.** The engine delivers `ClockStepped` first, with the amount of the step.

**Where else.** A scheduled step during a pause had the same effect. The amount lets the builder count that pause without the step. The virtual engine has no transfers, and keeps its order.

**Tests.** `clock_step_precedes_the_first_input_on_the_stepped_clock`, and a step inside a pause in `blocked_transfers_age_during_a_pause_but_not_by_a_clock_step`. Neither compiles without the fix.
The script passed 5 of 5 times.

**Cost.** None.
