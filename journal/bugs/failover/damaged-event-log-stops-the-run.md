# One damaged event log stopped the run with a false cause

**Found by.** An independent test, by a model, that flipped a bit in the unchecked end of one `events.log`.

**Symptom.** After `--host-timeout` the run stopped with "host 1 does not answer". `resume` then finished it undisturbed.

**Cause.** Every request for events failed, and the host's report travels in that response. Nobody asked for the replay that rewrites the log.

**Fix.** The reader of a corrupt, missing or replaced log requests a recovery, once for each position. A reader from before a replay requests none, since
that replay has rewritten the logs under it.

**Test.** `damaged_or_replaced_event_log_that_is_not_checked_yet_changes_no_row`. The failure before the fix was seen with the independent test's script.

**A regression.** The first fix also refused a gap from before a restart from disk, which no replay can fill. A run of 0.3.0 then did not resume after a
power cut, as a reproduction of an old bug showed. Only a gap after the last such restart is an error now.
