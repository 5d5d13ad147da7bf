# A run whose directory was deleted overwrote the next run at that path

Found by an independent test of the results, by a model.

**Symptom.** A user suspended a virtual run, deleted or renamed its directory, and completed another run with the same `--output`.
The first run then replaced the rows, the recording and the summary of the second, and exited with 0. Version 0.6.0 replaced only
the files that a run writes at its end.

**Cause.** A run writes by path, and nothing verified that the path still named the directory that it had locked. The new
restoration of replaced files took the second run's files for an editor's copies.

**Fix.** `DirectoryIdentity` holds the inode numbers of the directory and of its lock file. The recorder verifies them in each slot,
and before it restores, replaces or removes a file. So do the report, the virtual engine's checkpoint writer, and the removal of a
run that could not start.

**Failed attempt.** That was not enough for a live run after a rename. Its agent restarted nodes in the second run's directory, and
the run had not ended a minute later. On one machine the agent now verifies the directory in its main loop too.

**Second fix.** The nodes of a suspended live run still wrote to the second run's `nodes/` until the agent ended them. On one machine the
run directory is now the working directory of the agent and the nodes, and their paths are relative to it. That does not cover a directory
that was emptied and used again, so after Ctrl-Z the coordinator also verifies it before any descendant continues, and otherwise kills
them and exits. It verifies the directory before it writes `plan.json` or starts an agent, too.

**Limits.** The coordinator's check and its write are two system calls. If something other than Ctrl-Z suspends the nodes, and the directory
is emptied instead of deleted, they can write to it before the agent ends them. The hosts of a run on several machines write by path. A backup
that is copied over the files of a running run keeps both inodes, and counts as an edit of those files.

**Open on several machines.** A working directory cannot bind such a host. It creates its directory only after a coordinator has answered, and must
find data that is mounted at that path before its admission. No fix was built.
`host_writes_no_file_to_a_directory_that_has_replaced_its_own` of `slotsim-agent` is expected to fail.

**Test.** `replaced_directory` of `slotsim-results`, whose three tests of a second run failed without the fix, and
`moved_directory::live_run_stops_when_its_directory_is_renamed`, which was not run without it.
`moved_directory::suspended_run_changes_no_file_of_the_next_run_at_its_path` failed without the second fix.

**Cost.** Two `stat` calls for each verification, which were not timed. On one machine, the errors of the agent and the nodes name files
relative to the run directory.
