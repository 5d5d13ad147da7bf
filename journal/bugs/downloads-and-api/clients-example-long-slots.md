# `follow_records.py` exited on a healthy run with long slots

**Found by.** An independent test of the clients, by a model.

**Symptom.** With slots of 40 s it exited with "no node has served slot 1 for 60.0 s".

**Cause.** Its timeouts ignored the slot length, and it took 60 s without a record for the end of the run.

**Fix.** It switches node after 10 s or 8 slots, whichever is longer. It waits for a record as long as some node sends keep-alive comments,
and exits after 120 s in which every attempt has failed, which covers a failover.

**Test.** Three new tests of `TimeoutTest` failed without the fix. The test of the exit now expects 120 s instead of 60 s. The finder's
script passes.

**Cost.** The client notices the end of a run a minute later, and does not exit while a halted run's nodes are up.
