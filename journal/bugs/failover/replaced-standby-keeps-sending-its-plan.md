# A replaced standby hung at its second takeover

**Symptom.** A standby took over, was replaced by `resume`, and stood by again. Then that coordinator and all hosts were killed, and the hosts were started again. The second takeover waited forever.

**Cause.** The threads of the first takeover kept sending its plan, with the start time of its clock. A new host obeys any coordinator until its admission, so it passed the phase for which the new coordinator waits before it starts the clock. This is from reading the code, and the fix confirmed it.

**Fix.** A coordinator that fails closes its connections.

**Test.** `replaced_standby_takes_over_again_after_every_other_process_has_restarted`.
