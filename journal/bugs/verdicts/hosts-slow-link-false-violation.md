# A slow link to the coordinator violated availability

**Found by.** An independent test of several hosts, by a model.

**Symptom.** With 2 MB payloads and 1 Mbit/s to the coordinator, a fault-free run exited with 1.

**Cause.** One timeout covered the whole download, and each repetition started at byte 0.

**Fix.** A download that advanced in the second half of its timeout is repeated with eight times the timeout. One that stalls still fails.

**Where else.** A connection attempt that times out has asked the node nothing, and counts like a refused one.

**Test.** `download_that_advances_outlasts_the_timeout_on_both_clocks`. Its twin is the unchanged
`request_times_out_only_after_the_timeout_has_passed_on_the_run_clock`. The tests were not run without the fix.

**Script.** The unchanged script passes.

**Cost.** None.
