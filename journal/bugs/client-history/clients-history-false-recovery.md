# `slotsim-history` blamed a node that it had not asked

An independent test of the clients, by a model, found it. Under `--clock fast`, a correct run ended during the final audit, and the
checker reported a violation of recovery.

**Cause.** Any operation, also a refused connection, made a node count as answering. The auditor slept for a share of a slot in wall time, in which the fast
clock passed all extra slots.

**Fix.** A violation needs the node's own answer, to a request that was sent after five more slots were saved: that it is not caught up, or lacks a
record. Anything else is missing data. The auditor waits at most 50 ms between attempts.

**Elsewhere.** The auditor no longer discards an answer that took longer than a slot of wall time.

**Test.** `node_that_gave_no_answer_after_its_time_to_catch_up_is_missing_data` has both the missing data and the real violations. The finder's script gives 0 in four
of four runs.

**Cost.** A node that refuses every connection in the final audit gives exit status 3 instead of 1, as the manual says.
