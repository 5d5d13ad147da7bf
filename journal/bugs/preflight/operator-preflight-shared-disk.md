# Hosts that share a file system each counted all of its free space

Found by an independent test of the operator's tools, by a model.

**Symptom.** Four hosts passed their preflights, and filled the disk half way through the run.

**Fix.** Before the clock starts, the coordinator adds up the requirements of the hosts whose current directories it sees, by device.
Assuming that the default directory is shared would refuse launchers that use the same path on separate disks.

**Where else.** A shared disk that the coordinator does not see, and the memory and threads of a machine that is listed twice, are not added
up.

**Test.** `hosts_that_fit_alone_are_refused_together_unless_the_directory_is_of_another_process`. It does not compile without the fix, so it
was not seen to fail. The script passes.

**Cost.** None.
