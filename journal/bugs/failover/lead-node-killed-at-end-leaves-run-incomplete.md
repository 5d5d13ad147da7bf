# A node that was killed just before the nodes stopped left the run incomplete

**Found by.** The live fuzzer, once, with seed 630000006. An independent test by a model then found the interval.

**Symptom.** On one machine the run waited for `--host-timeout` after its last slot, and ended incomplete with "the audit was waiting for a replay". A kill
slightly later was missing from `unplanned_failures`.

**Cause.** The exit began a recovery, and the check stops reading stores until a recovery has ended. The agent then obeyed the request to stop, and exited before
the generation started. The hosts of a cluster stay until the check has ended, so they replayed.

**Fix.** The agent of one machine stays while a recovery of any cause is pending, unless the run is interrupted. It replays, and then stops the nodes. A signal from outside
that ends a node during the stop now causes such a replay too, so it is listed. The coordinator's wait for the stop counts the replay as progress.

**Test.** `node_that_is_killed_after_the_last_slot_is_replayed_before_the_final_check` forces the order with a full pipe and a FIFO. Without the fix it was seen to fail with the message above.

**Cost.** A kill during the stop costs a replay.
