# A test killed a node that was already ending

**Found by.** The full suite, at a load average of 400.

**Symptom.** `killed_agent_and_kills_during_its_recovery_change_no_row` waited in vain for a generation, while the run completed.

**Cause.** The results list no exit for that kill. The test had probably taken the pid of a node of the killed agent, which the kernel had not ended yet.

**Fix.** The test waits for the end of those nodes before it selects the next one.
