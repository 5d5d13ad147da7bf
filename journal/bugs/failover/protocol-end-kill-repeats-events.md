# A kill during the stop of a disturbed run gave false violations

**Found by.** An independent test of the protocol, by a model.

**Symptom.** A validator got SIGKILL while the nodes of a disturbed run stopped. The run reported violations of agreement and order, and exited with 1 instead of 3.

**Cause.** Since [an earlier fix](lead-node-killed-at-end-leaves-run-incomplete.md), such a kill causes a replay, which rewrites the ends of the event logs. A run without an exact end
then read the rest of the logs with the readers from before the replay, which returned events that the checker already had.

**Fix.** `drain_logs` follows replays as the check of each slot does: it waits for the replay, compares the checked slots, and reopens the logs at the watermark. If the run ends during
that wait, it discards what it has collected.

**Test.** `drain_after_a_replay_takes_each_event_once_and_reports_a_changed_one` was seen to fail without the fix, because the check did not get the replay's events.
Its second case shows that a replay which changes a checked event still disturbs the run.

**Cost.** After such a replay the checked slots since the checkpoint are read once more.
