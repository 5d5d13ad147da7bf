# After a restart during a pause, unmarked slots have the cause `proposer-down`

**Found by.** An independent test of the marks, by a model.

**Symptom.** Validator 1 is paused in slots 5 to 20, and its host is killed after slot 8 and restarted. Slots 14 and 18 are unmarked and
have the cause `proposer-down`, against `proposer-paused` in an undisturbed run. Their outcomes are equal. If the pause starts in the middle
of slot 9 and the run is killed after slot 10, the unmarked slot 9 has a `timely_count` of 6 instead of 7. Version 0.4.0 has the first case
too.

**Cause.** A node that ends during a pause starts again only when the pause ends. It counted as down until then, while its marks were
suspended. In the second case the node would have frozen its view of slot 9 after a short pause, and the kill erased the inputs of that view.

**Fix.** While a pause covers a whole slot and the node has yet to recover from an unplanned failure, the row shows the state that the node had
before that failure. A node whose `crash` ended during the pause therefore stays down, as in an undisturbed run. The failure of a paused node also marks
the slot within which the pause began, unless its row is final.

**Where else.** A node that was paused during its recovery counted as recovering, which gave `proposer-down` too, and has the same fix. A slot
within which the pause of such a node begins or ends was unmarked, although an undisturbed node runs during a part of it. It is now marked.

**Tests.** `restart_during_a_pause_changes_no_cause_of_an_unmarked_slot`, `failure_during_a_pause_keeps_the_state_that_an_undisturbed_run_shows`,
`recovery_that_a_pause_interrupts_changes_no_cause_of_an_unmarked_slot` and `failure_of_a_paused_node_marks_the_slot_within_which_its_pause_began` fail without the fix.

**Cost.** A failure shortly after the start of a pause marks the slots since that start. The times to save in the unmarked rows of the pause omit the node,
whose save after the pause was never measured. Evidence before version 5 does not say which slots a pause covers, so there all of them are marked.
