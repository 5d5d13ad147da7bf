# A share of `recipients` that selected no validator was accepted

**Found by.** A review of the validation of faults, by a model.

**Symptom.** With 7 validators, `recipients = "10%"` ran as a fault without recipients, from a file and from `slotsim fault`.

**Cause.** The refusal of such shares covered `validators`, `builders` and `groups`.

**Fix.** New runs and new commands apply the same check to `recipients`. Stored ones still open, and `0` and `0%` stay valid.

**Where else.** All four kinds with `recipients` share the code.

**Test.** `share_without_a_recipient_is_refused_unless_it_is_stored`. It was not run without the fix; the earlier program accepts its scenario.

**Cost.** A scenario that meant no recipient must say `recipients = 0`.
