# A disk that was full during a recovery disturbed or ended the run

**Found by.** An independent test, by a model, that filled one host's disk for 1.5 to 4 s.

**Symptom.** A node that died in that time led to "the replay failed: No space left on device", a restart from disk and six changed rows. A host that
started in that time exited with 2.

**Cause.** The agent took every error of importing the catalog for an unusable checkpoint. The preflight of a returning host judged the free space once.

**Fix.** The preparation of a replay is idempotent, so it is repeated as a whole while its error is `ENOSPC`. An error also leads to a restart from disk only
if the parts are still intact. The rewrite of an archive's pages, which fills the holes of its index, now waits too.
A returning host waits for space as long as any write does.

**Test.** `disk_that_is_full_for_a_moment_changes_no_row_also_during_a_recovery` and `host_that_restarts_on_a_full_disk_waits_for_space`. The failures
before the fix were seen with the independent test's scripts, not with these two tests.
