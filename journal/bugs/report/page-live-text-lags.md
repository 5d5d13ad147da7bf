# The text of the live page lagged

An independent test of the reports in a browser, by a model, found it. "Injected faults" named those of the previous slot. After a failure the verdict said "They marked no slot" while its table counted five, and after `resume` the last saved slot was 0.

**Cause.** The faults came from the last frame of the evidence, and the marks from the rows, which follow three slots after a save. The server starts before the checker's first report, and showed its defaults as facts.

**Fix.** The findings carry the open slot and its faults from the schedule. Marks without a row come from the list of failures, also in the timeline. Before the first report the page says that there is none, and takes the saved slot from the evidence.

**Where else.** Until that report, a resumed run also claimed that no violation had been found. The report of a killed run had the same missing marks. Both are fixed.

**Test.** `browser/live-facts.test.mjs` checks every update, and fails with 0.4.0. `server_has_the_recorded_saved_slot_before_the_first_progress` was not run without the fix. The bug has no script.

**Cost.** A fault that selects particular builders depends on the slot's winner, so only the timeline shows it reliably.
