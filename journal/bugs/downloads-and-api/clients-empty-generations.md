# A restarting node answered `/v1/generations` with an empty list

**Found by.** An independent test of the clients' interfaces, by a model.

**Symptom.** For 5 to 50 ms after a node's port opened, it answered `200 []`. By the documented rule, every record was then of another history.

**Cause.** The server started before its host agent had sent the list. A surviving node likewise lacked a new generation for a moment.

**Fix.** The agent writes the number of a generation into its host's table before it answers the fence, and so before that generation can start anywhere. A node answers 503 while its list ends earlier,
and once its host's lease has expired.

**Cost.** The endpoint is unavailable during a recovery. On the wall clock, a host that is cut off cannot learn of a generation without it.

**Test.** `generations_are_listed_only_if_the_node_has_the_latest`, which failed without the comparison.
