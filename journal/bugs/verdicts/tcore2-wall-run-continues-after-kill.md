# A run on the wall clock with a killed node continued for up to 15 further slots

**Found by.** An independent test of the fixes to the end of a run, by a model. No release had it.

**Cause.** Since [the run waits for its last retrievals](run-ends-before-open-verdict.md), it is unsettled while one is pending. It also started retrievals for as long as it was unsettled, so each slot's requests caused the next.

**Fix.** Retrievals start after the final slot only while a node has yet to catch up.

**Test.** `pending_retrieval_delays_the_end_of_a_run_whose_nodes_have_caught_up` tells the two conditions apart. It uses the new field, and so could not run without the fix. The finder's script covers the coordinator's use of it.
