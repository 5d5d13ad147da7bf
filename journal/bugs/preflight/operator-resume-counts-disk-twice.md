# The preflight of `resume` counted the existing stores again

Found by an independent test of the operator's tools, by a model.

**Symptom.** A run with the retention that the preflight had advised could not be resumed on the same disk.

**Cause.** It estimated a new run of the remaining slots, with a whole retention window, logs and snapshots.

**Fix.** It estimates the whole run, and subtracts the smaller of what the nodes store and what the past slots are estimated to take.

**Where else.** Hosts use the same preflight, which also fixes [the estimate for an empty directory](known-late-host-disk-estimate.md).

**Test.** `disk_estimate_of_a_later_start_counts_what_the_directory_lacks`. It was not run without the fix. The script passes.

**Cost.** One walk over the nodes' directories.
