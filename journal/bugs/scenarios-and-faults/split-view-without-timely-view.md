# A proven slot had the reason `split-view` and no `timely` view

**Found by.** Fuzz seed 80093603.

**Symptom.** Slot 103 was `proven` with `split-view`, which says that some validators were timely, and had a `timely_count` of 0.

**Cause.** Validator 3 wrote a `timely` view, was paused before it reported it, and then crashed. Its restored view showed in a later observation, so the checker rightly accepted the proof.
The reason then came from `explain_split`, which assumes a reported `timely` view, and three missing views did not outnumber three `late` ones.

**Fix.** A proven slot that passes the validity check without a reported `timely` view has the reason `views-missing`.

**Where else.** For a no-op, `explain_missing_data` already handles a block without `timely` views. The fuzzer's check is unchanged. A row with [Q `late` views](../figures/views-missing-beside-late-quorum.md) needed a second fix.

**Test.** The fuzz regression `split-view-without-timely-view`. Its seed fails without the fix.

**Cost.** None. The protocol and the verdicts are unchanged.
