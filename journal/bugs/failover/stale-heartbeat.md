# Under `skip-absent`, a candidate yielded to an old heartbeat

**Found by.** New fuzz seed 66001357, run by a model. Version 0.4.0 has it too.

**Symptom.** The only running candidate of slot 20 had bids and proposed nothing.

**Cause.** In slot 1, its clock and an earlier candidate's were 19 slots ahead, and it received that one's heartbeat for slot 20. Only another heartbeat would have removed it.

**Fix.** Each deadline drops the heartbeats of all slots but the current and the next one, as it does for the proposer's other state.

**Test.** The case `stale-heartbeat` fails without the fix.

**Cost.** None.
