# A run passed although truncated event logs hid four validators

**Found by.** an independent test of verdicts, by a model.

**Symptom.** After `truncate -s 0` on the event logs of 4 of 10 running validators, `run` and `check` exited with 0 and marked no slot. The
same trigger hid failed retrievals. Version 0.4.0 exited with 3.

**Cause.** The reader made the node unobserved until its next start. The writer compared only inodes, so it kept writing behind a hole and
never restarted. The final checks skip unobserved nodes.

**Fix.** The writer compares the length of its file before each write, and periodically its header, which covers a truncation between that
comparison and the write. The node exits and restarts, and its marks reach back to the loss, except for rows that are already final. A
running node that stays unobserved for any other reason, without an unplanned failure or a lost disk, makes agreement incomplete. An older
copy written in place is shorter, so it is found in the same way.

**Tests.** `writer_fails_without_writing_once_its_file_is_truncated`, `writer_fails_once_its_header_is_erased`,
`node_that_stays_unobserved_makes_agreement_incomplete_unless_it_was_down` and
`exit_after_a_lost_event_log_marks_the_slots_since_that_loss`. They were not run without the fix. Both unchanged scripts pass: the first run
exits with 3, and the one with failed retrievals with 1.

**Cost.** One `fstat` for each write of an event log. Its time was not measured.
