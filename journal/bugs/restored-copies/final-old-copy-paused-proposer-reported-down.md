# After `resume` of an old copy, a paused proposer was reported as down

**Found by.** An independent test of the last fixes, by a model. 0.4.0 has the bug.

**Symptom.** A fault paused a validator from slot 15, and every process was killed in slot 41. After the `resume` of a copy from slot 7, its nine unmarked slots had the cause `proposer-down` instead of `proposer-paused`.

**Cause.** A node counts as down from the last entry of its event log, which is the start of its pause.

**Fix.** Until a failure of it is reported, such a node does not count as down in a slot that the pause covers.

**Where else.** `reason`, `proposer_down`, `down_validator_count` and the choice among the candidates for proposer used the same state, and have the same fix. The slots
[after the failure](../marked-slots/marks-restart-in-pause-changes-unmarked-cause.md) and [before the pause](operator-old-copy-partial-pause-slot-down.md) were fixed later.

**Test.** `paused_validator_is_not_down_because_its_event_log_ends` fails without the fix. The script passes.

**Cost.** None.
