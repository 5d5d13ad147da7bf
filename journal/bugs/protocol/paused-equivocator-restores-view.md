# A Byzantine observation hid an accepted late proof

**Found by.** Fuzz seed 130098640, under `view-merge-unsigned`.

**Symptom.** Slot 27 was `proven` with `split-view` and a `timely_count` of 2, although no validator had received its proof. The checker reported no violation of validity for that slot.

**Cause.** Two restarted validators signed a `timely` and a `late` observation of slot 28 under an `equivocate` fault. A pause delayed the reports until slot 29, in which they had no fault. The checker
looked only at the slot of the report, and took the `timely` observations for views that honest validators had restored from their disks.

**Fix.** An observation counts as honest only if its validator had no Byzantine fault from the observation's slot until the report.

**Test.** `promises::delayed_byzantine_observation_is_no_restored_view`, which also shows that an honest restored view still counts, and the case `paused-equivocator-restores-view.toml`.

**Cost.** None. The protocol is unchanged.
