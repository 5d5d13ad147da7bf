# A node that could not start disturbed the run

**Found by** an independent test of storage, by a model.

**Symptom.** After `rebuild/fingerprints` was deleted, a node failed 16 times with an error that named no file. Every node then restarted
from its disk, which could not help, and the run stopped, disturbed for good. A port in use had the same effect.

**Cause.** The host reported an exit with an error as a kill, and 16 kills at one bound rule out the replay.

**Fix.** An exit with an error is a failure of its own kind, which never rules out a replay. The log still stores it as a kill, so its
format is unchanged. After 16 such exits of a node without progress of the checker, the host stops the run and names the error, which now
has the file. `resume` writes the files in `rebuild/` again, and finishes the run undisturbed.

**Cost.** A node that fails with an error only in a replay no longer gets a restart from its disk, unless the checkpoints are deleted.

**Tests.** `io_errors::node_that_cannot_start_stops_the_run_without_disturbing_it`, which failed with the program of 0.6.0, and
`repeated_kills_rule_out_the_replay_and_repeated_errors_do_not`.
