# Late violations and excesses were missing from the report

An independent test of the reports in a browser, by a model, found it. After 1,000 violated slots, or 200 ranges of an exceeded fault model, a slot with a lost payload looked clean.

**Cause.** `summary.json` truncated both lists, and the page took them for complete.

**Fix.** The summary lists all, as it does for stalls. Replaying the evidence for each report was the alternative; it verifies every certificate again, and would not help the live page. For a summary of an earlier version, the verdict and each later slot say where the list ends.

**Where else.** `explain` read the same list, and is fixed for new runs. Marked slots come from the rows. The summary still lists 1,000 unplanned failures of each kind.

**Test.** The first two tests of `browser/run-facts.test.mjs`. They fail with 0.4.0. The bug has no script.

**Cost.** The summary, the checker's memory and the copy for the live page grow by one message for each violated slot and promise. No field changes, so the format version stays.
