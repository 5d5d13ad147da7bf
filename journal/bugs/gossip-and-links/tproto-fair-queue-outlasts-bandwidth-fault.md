# Under `whole`, a downlink kept the rate of a `bandwidth` fault for many slots after its end

**Found by.** Fuzz seed 2088, and an independent test of the fixes to the protocol, by a model.

**Symptom.** After a fault of 20 kbit/s on 8 of 16 downlinks, finality stalled for 11 to 16 slots on links that had their full rate.

**Cause.** The fair downlink accepts one message of any size from each connection, and fixed its time at the rate of that moment. [The fix of the connections' backlog](backlog-outlasts-bandwidth-fault.md) had left it unchanged.

**Fix.** It uses the present rate for each message.

**Tests.** `fair_queue_drains_at_the_new_rate_when_a_limit_ends`, and the regression case `fair-queue-outlasts-bandwidth-fault`, which failed before the fix. The finder's script passes.
