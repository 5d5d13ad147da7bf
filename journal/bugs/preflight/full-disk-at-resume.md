# `resume` refused a disk that was full for a moment

**Found by.** An independent test of the clients, by a model.

**Symptom.** With its disk full for 4 s, `resume` exited with 2, "the results do not fit". A standby would have exited instead of taking over.

**Cause.** Writes waited for free space, and the preflight of `resume` did not.

**Fix.** That preflight waits as long as a write does. Test: `coordinator_whose_disk_is_full_for_a_moment_loses_no_row_or_command`.
