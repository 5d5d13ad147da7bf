# The reported time decreased at the start of a replay

**Found by.** `overlapping_failures_change_no_row`, at a load average of 400.

**Symptom.** One node answered `run_time_ms` 5,221 after another had answered 5,340. That is two slots, and the check tolerates one. No record was wrong.

**Cause.** A replay sets its host's clock table to the bound, so that downloads follow the faults there. `/v1/status` reported that reading, and each host begins
the replay at another moment.

**Fix.** The status reports the highest time to which the hosts have advanced together.

**Test.** `replay_gets_the_messages_of_the_checkpoint_and_none_that_the_old_generation_sent_later` requires that a rewind does not raise that time.
