# Four small faults of the report

An independent test of the reports in a browser, by a model, found it. Deadline labels overlapped in `partition`. An image in 12 s terms had a 9,000 ms deadline above "slots of 1,200 ms". "Next not proven" ignored the visible range. Differences had no value if their key was fixed at its baseline.

**Cause.** Labels had fixed positions, the header gave only the recorded slot length, the search began at slot 0, and a fixed key defaulted to its first value.

**Fix.** A label takes the lowest free line. The header gives both lengths. The search begins in the visible range. The baseline is not offered as the fixed value of the compared key.

**Where else.** The plot of a slot's messages has the same label layout now, and "Previous not proven" the same start.

**Test.** Three tests in `browser/run-facts.test.mjs` and `browser/sweep-facts.test.mjs`. They fail with 0.4.0. Screenshots confirmed the labels. The bug has no script.

**Cost.** None.
