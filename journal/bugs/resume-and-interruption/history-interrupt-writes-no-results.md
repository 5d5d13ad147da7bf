# An interrupt while a host was down left no results

**Found by.** An independent test of clients' histories under failures, by a model.

**Symptom.** The run ended with an error that blamed `evidence.bin`, and wrote no summary.

**Cause.** The interrupt abandoned a read of the audit, and the results were written only after a check without an error.

**Fix.** The coordinator opens the recording again, as `resume` does, and writes incomplete results from it. It does not finish the
interrupted recorder, whose auditor may have taken the abandoned read for absent data and would store that in its checkpoint.

**Where else.** A stop after `--host-timeout`, a host that does not stop its nodes, and an interrupt during the final audit take the same
path. The final audit also repeated a request to a dead host for ever; it now gives up after `--host-timeout`.

**Test.** `check_that_has_abandoned_a_read_of_a_host_still_writes_incomplete_results`. It uses the new code, so it was not run without the
fix.

**Script.** The unchanged script passed in 5 of 5 runs.

**Cost.** Such a stop reads the recording once more.
