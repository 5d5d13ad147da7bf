# A sweep omitted dropped faults and an exceeded fault model

An independent test of the reports in a browser, by a model, found it. Two attacks seemed to cost the same because `--slots` had dropped both, and a violation was reported without its cause.

**Cause.** `RunResult` did not take these two fields from the summary.

**Fix.** The terminal output and the verdict name both. The table of violations has the slot of the excess, and exported images say that faults were dropped.

**Where else.** `run` and a run's report already named both. `search` was not examined.

**Test.** The last two tests of `browser/sweep-facts.test.mjs`. They fail with 0.4.0. The bug has no script.

**Cost.** None.
