# A resubmitted array task exited because a sibling removed a run

**Found by.** An independent test of research results, by a model.

**Symptom.** One task exited with 2, "manifest.json: No such file or directory", and skipped its share.

**Cause.** Every task scans all runs without their locks, and took a manifest that disappeared between two reads for an error.

**Fix.** An absent file, or a stale NFS handle, means that the run is unfinished. Every scan uses the one function that was changed.

**Tests.** `run_that_is_removed_during_a_scan_is_unfinished` forces the order with a FIFO. The finder's script, which failed after 24 and 45
submissions, passes 183.

**Cost.** None.
