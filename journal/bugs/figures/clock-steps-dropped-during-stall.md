# A slot that was lost before any clock fault had the cause `clocks-differ`

**Found by.** The fuzzer, in seed 4003355.

**Symptom.** Slot 18 was empty with the reason `block-late` and the `loss_cause` `clocks-differ`. The first clock fault was in slot 30.

**Cause.** The analysis kept the latest 256 steps of each clock. A stall kept the row open until slot 189, and the only builder's clock took more steps than that meanwhile.
The oldest remaining step then gave its earlier offset of 25 s to every slot before it. `payload_delay_ms` reads the same steps.

**Fix.** Every step from the slot of the latest final row on is kept, and 256 before it.

**Tests.** The case `clock-steps-dropped-during-stall` fails without the fix. `steps_are_kept_until_the_rows_of_their_slots_are_final` checks the new pruning.

**Cost.** During a stall, the analysis holds 24 bytes for each step of each clock. No format changes.
