# `search` accepted a value at which no slot was saved

**Found by.** The [unreleased work](../../decisions/unreleased-fixes.md) after 0.4.0, by a model.

**Symptom.** `--minimize timing.prevote_deadline=1us,25% --subject-to noop_percent<30` took 1 us as satisfying.

**Cause.** An unsaved slot is no no-op, so a halted chain satisfies most constraints.

**Fix.** A value with an incomplete run fails a constraint. The output names such runs, and a search whose answer has one exits with 3.

**Test.** `value_at_which_no_slot_is_saved_fails_the_constraint`.

**Cost.** None.
