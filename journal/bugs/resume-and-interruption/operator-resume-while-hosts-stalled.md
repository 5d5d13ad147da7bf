# `resume` ended hosts that were only stalled

Found by an independent test of the operator's tools, by a model.

**Symptom.** After a stall of 15 s all hosts exited, and `resume` waited for them.

**Cause.** One timed-out request counted as the end of a host, and the new attempt released it.

**Fix.** If the plan has no stop and every host neither answers nor refuses, `resume` says so and waits up to `--host-timeout`.

**Test.** `resume::resume_waits_for_stalled_hosts_instead_of_beginning_an_attempt`. It fails without the fix.

**Script.** It passed once. An earlier run, at a load average of 440, reported the bug because the reconnected run had reached only slot 32
of 48 within its 30 s.

**Cost.** If all machines of a killed run are switched off, `resume` on others starts two minutes later.
