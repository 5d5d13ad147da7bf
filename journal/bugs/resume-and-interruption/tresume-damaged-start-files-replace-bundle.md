# A damaged `start-files.json` replaced the intact `bundle.json`

Found by an independent test of `resume`, by a model.

**Symptom.** After a killed `resume` and a flipped bit in its backup, the next `resume` overwrote the run's keys with the damaged copy.

**Cause.** The backup had no checksum.

**Fix.** It has one. A damaged backup stops `resume` with 2 before any file changes, and the error says that the user can delete it.

**Test.** `damaged_backup_replaces_no_start_file`, which failed with the program from before the fix.
