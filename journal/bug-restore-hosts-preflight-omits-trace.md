# The coordinator of several hosts had no disk preflight

Found by an independent test of backup and restore, by a model.

**Symptom.** A traced run filled the file system of `--output` and stopped half way.

**Cause.** Only a host with every node counted the results.

**Fix.** `run` and `resume` compare the remaining results and trace with the free space of the run directory.

**Where else.** The coordinator's requirement is not added to that of hosts on the same file system, and a host does not count the traced
entries of its event logs. Only the margins of the estimates cover those.

**Test.** `coordinator_refuses_a_trace_that_exceeds_its_disk`, which was not run without the fix. The script passes.

**Cost.** None.
