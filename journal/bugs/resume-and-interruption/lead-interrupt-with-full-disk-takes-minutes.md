# With a full disk, Ctrl-C ended a run only after four minutes

**Found by** an independent test of the known limits, by a model.

**Symptom.** The disk of the coordinator and three hosts became full. The coordinator exited 238 s after SIGINT.

**Cause.** Each write waited 60 s for free space, also after an earlier one had timed out, and a stopping coordinator writes several files.

**Fix.** The writes of a process share one timeout for each outage. The outage ends when a waiting write succeeds, or after two minutes
without a failed write.

**Cost.** A process that has outlasted a minute of a full disk does not wait if the disk is full again within two minutes.

**Test.** `operation_does_not_wait_again_for_an_outage_that_has_timed_out`. It uses the new type, so it was not run without the fix. The
script of the report failed before and passes now: it takes 69 s in all.
