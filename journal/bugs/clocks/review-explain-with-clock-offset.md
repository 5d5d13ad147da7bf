# With shifted clocks, `explain` had no timeline and blamed the build

**Found by.** An independent review of the code, by a model.

**Symptom.** With all clocks 2.5 s ahead, the timeline was empty. At 24 s, `explain` and `fork` said that the build replays the run differently.

**Cause.** A row's slot is one of the nodes' clocks, while traces, traffic and `saved_in_slot` use true time.

**Fix.** `explain` traces the true slots in which the clock at the median of the stake showed the block's slots, and replays until the row's traffic exists. `fork` compares only the rows that were complete before any clock could show the fork's slot. The replay's checkpoint already precedes the first traced slot in true time.

**Cost.** `explain` traces up to two further slots under a clock fault.

**Test.** Two tests of `crates/study/inspect/tests/explain.rs`. They were seen to fail without the fix.
