# `follow_records.py` reported a halt after its own output had blocked

An independent test of the clients, by a model, found it. After its reader had paused for more than 60 s, the script exited with "no node has served
slot 85", although every node served it.

**Cause.** It restarted its timeouts before it handed a record to the consumer, so the consumer's time counted as the nodes' silence.

**Fix.** It restarts them afterwards. That costs nothing.

**Test.** Only the finder's script, because the project's tests do not install the example's dependencies.
