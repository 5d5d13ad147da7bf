# The coordinator of several hosts had no disk preflight

Found by an independent test of backup and restore, by a model.

**Symptom.** A traced run filled the file system of `--output` and stopped half way.

**Cause.** Only a host with every node counted the results.

**Fix.** `run` and `resume` compare the remaining results and trace with the free space of the run directory.

**Where else.** The requirement is also added to that of hosts on the same file system. A host on another file system does not count the
traced entries of its event logs; that was read from the code and not reproduced.

**Test.** `coordinator_refuses_a_trace_that_exceeds_its_disk`, which was not run without the fix. The script passes.

**Cost.** None.
