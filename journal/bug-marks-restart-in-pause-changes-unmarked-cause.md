# After a restart during a pause, unmarked slots have the cause `proposer-down`

**Found by.** An independent test of the marks, by a model.

**Symptom.** Validator 1 is paused in slots 5 to 20, and its host is killed after slot 8 and restarted. Slots 14 and 18 are unmarked and
have the cause `proposer-down`, against `proposer-paused` in an undisturbed run. Their outcomes are equal. If the pause starts in the middle
of slot 9 and the run is killed after slot 10, the unmarked slot 9 has a `timely_count` of 6 instead of 7. Version 0.4.0 has the first case
too.

**Cause.** A node that ends during a pause starts again only when the pause ends. It counts as down until then, while its marks are
suspended.

**Fix.** None has been tried.

**Tests.** `restart_during_a_pause_changes_no_cause_of_an_unmarked_slot` is expected to fail.

**Cost.** None.
