# A run that `timeout` ended lost its results

**Found by.** An independent test with triggers from public bug reports, by a model.

**Symptom.** 8 of 40 runs exited at once, without a summary.

**Cause.** `timeout` signals the child and then its process group, and any second signal ended the process.

**Fix.** Signals within a second of the first count as the same request. `run`, `resume`, `sweep` and `search` share that function.

**Tests.** `signal_that_arrives_twice_at_once_still_leaves_results` queues two signals while the process is stopped. The finder's script
passes.

**Cost.** A second Ctrl-C has no effect during the first second.
