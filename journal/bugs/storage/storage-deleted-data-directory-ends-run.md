# Deleting the data directory of a validator that was down ended a run with retention

Found by an independent test of storage, by a model.

**Symptom.** `run` and the first `resume` exited with 3: "cannot list .../data". Version 0.4.0 did not have this.

**Cause.** The checker now stops at a read error, and listing the snapshots of an absent directory was one, although an absent file is not.

**Fix.** An absent directory has no files. A run directory that is gone still stops the checker.

**Test.** `deleted_directory_has_no_snapshot_like_an_emptied_one`, which was not run without the fix. The script passes.

**Cost.** None.
