# Rows were final before their slot began

**Found by.** An independent test, by a model.

**Symptom.** With all clocks 9 s ahead, `time_to_save_ms` contradicted the rows in 5 of 150 random scenarios. In one run, 26 of 30 rows also
had no `fault` and counted as fault-free.

**Cause.** A row became final three slots after its first save. With clocks that far ahead, that precedes the slot in true time, whose frame
has the label and the traffic. A node that restarted in between added a time to save to the summary alone.

**Fix.** A row also waits for three slots after its own. All 150 scenarios pass. A save before the following slot still counts as 0 ms,
which the manual now says.

**Tests.** `slot_that_is_saved_before_it_begins_has_its_fault_label_and_traffic` and
`rows_have_every_time_to_save_of_the_summary_if_all_clocks_are_ahead`. They were not run without the fix, but the scenarios from which they
are reduced were.

**Cost.** Such rows appear later.
