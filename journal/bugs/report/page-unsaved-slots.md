# Unsaved and missing rows counted as results

An independent test of the reports in a browser, by a model, found it. "40 of 40 slots have results" stood above 12 unsaved slots, an unsaved row had a time to save, and a truncated `slots.csv` gave a pass with wrong shares.

**Cause.** The sentence counted rows. The times were those of a conflicting chain, which nodes built after all disks were erased. The report never compared the rows with the summary.

**Fix.** The sentence counts saved slots and names the others. An unsaved row has no time to save, in `slots.csv` and in the reports of earlier runs. `RunDirectory::read_results` refuses a table that lacks rows, and the earlier report stays.

**Where else.** `diff` read a truncated table too, and now refuses it. Sweeps already did. The summary's histogram still has every save that a node reported. Other edits of the table are for `check` to find.

**Test.** The test of unsaved slots in `browser/run-facts.test.mjs` fails with 0.4.0. The two Rust tests named `truncated_table_is_an_error...` were not run without the fix. The bug has no script.

**Cost.** None.
