# With a host that had no nodes, a failing replay was repeated forever

**Found by** an independent test of deployments, by a model.

**Symptom.** A node failed in every replay, and a host joined meanwhile. A new generation began every second, each a slot later than the
previous one, and `--host-timeout` never expired.

**Cause.** A host requested its bound from the time that it had promised to the others. A host without nodes promises the end of the replay
at once, so each generation raised the bound. That cleared the supervisor's counts of failures, and looked like progress of the clock.

**Fix.** The request follows the time that all hosts have reached. Only a finished replay and progress of the checker reset the count of
exits with an error, so its limit also holds for a node that fails only at the end of each replay.

**Test.** `io_errors::host_without_nodes_does_not_prolong_a_failing_replay`, which failed with the program of 0.6.0.
