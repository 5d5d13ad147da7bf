# A second clock offset made a failure mark healthy slots

**Found by.** A model, while it [fixed the case without a second offset](marks-stale-clock-lead-marks-healthy-slots.md).

**Symptom.** The chain waited for true time after an offset of six slots, and one clock was a tenth of a slot off. A kill marked slots 9 to 17, although its validator signed again in slot 13.

**Cause.** The evidence said only that a slot had a `clock-offset`. The checker therefore took every such slot for one in which the chain's slot advances.

**Fix.** The evidence lists the later slots that each validator's clock shows. Without a save, the chain's slot advances only if Q clocks have reached the next one.

**Where else.** Slow clocks, and fewer than Q fast ones, had the same effect. Earlier evidence lacks the entry, and keeps its marks.

**Tests.** `marks_do_not_advance_while_the_chain_waits_under_a_second_offset` fails without the fix. `marks_advance_with_a_quorum_of_clocks_that_is_ahead_while_nothing_is_saved` shows that a stall under fast clocks keeps its marks.

**Cost.** A further kind of entry in version 5 of the evidence, once a slot in runs with a `clock-offset`.
