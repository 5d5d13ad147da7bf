# A store counted as having a replay that its event log lacked

**Found by.** An independent test of replays, by a model. It was a regression of [the second fix for interrupted replays](tmoves-reversed-move-loses-shards.md).

**Symptom.** Every process was killed while the nodes wrote a replay, and another build resumed the run. Validity was then incomplete, because
the events of the replay's last interval were lost.

**Cause.** A node wrote its store before its event log, and a restart judges by the store alone whether an unconfirmed node has the replay.

**Fix.** The node verifies both, then writes and syncs the event log, and writes the store last. After an interruption between the two, a later replay
repeats those events. A restart counts the store as lost, as it does with any store that lacks the replay.

**Test.** `store_gets_a_replay_only_after_the_event_log` makes the write of the log fail. It was seen to fail with the earlier order. No test cuts the power between the two writes.
The other build of the find is now refused with the advice to resume with the earlier one, as before the regression.

**Cost.** One sync for each node in a replay, which was not measured.
