# On several hosts, a truncated or deleted event log gave a false violation of order

**Found by** an independent test of storage, by a model.

**Symptom.** The `events.log` of a running node was truncated or deleted. The run exited with 1 for a gap in that node's records.

**Cause.** The host requested a replay, but answered the coordinator's next request before that had begun. The reader reported the damage
only once, and a new reader took the short file for the log of a node without events.

**Fix.** Each node publishes the length of its log in the host's shared memory. While a replay is possible, a reader that reaches the end
of a shorter file fails. That also covers a truncation beyond the reader's position, which no reader could notice, also on one machine.
A gap that a reader has passed fails each of its later reads.

**Failed attempt.** Repeating the error alone left 2 gaps in 10 truncations. The empty answer advances the coordinator's cursor, so
the host opened a new reader.

**Cost.** One store to shared memory for each write of a log.

**Tests.** `gap_fails_every_read_until_no_replay_can_fill_it`, which failed without the fix, and
`log_that_is_shorter_than_its_node_has_written_is_damaged_also_for_a_new_reader`.
