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

**Third fix.** The hosts of a run on several machines still wrote by path. Such a host creates its directory late, and must find data that is mounted before its
admission. Its paths now resolve through its working directory, which follows the path until the supervisor's first write or the admission, and then stays.
The host exits once another directory has the path. It also locks the directory's inode, so no other host starts in that directory after it was emptied.

On one machine, processes that SIGSTOP had suspended still wrote to a directory that was emptied and used again. Their working directory is now a subdirectory,
which emptying unlinks. `..` still resolves in a deleted directory, so each path first looks up a name in it: `probe/../../nodes`.

Twenty repetitions of the process test under load then showed one more writer: the coordinator's disk probe left its empty file in the second run. It now verifies the directory too.
`probe_writes_no_file_to_the_next_run_in_its_directory` covers that, and does not compile without the change.
The coordinator of several hosts likewise wrote their states, samples and endpoints without a verification.
`moved_directory::suspended_coordinator_of_hosts_changes_no_file_of_the_directory_that_takes_its_path` failed in 4 of 4 runs before that was added.
One of its 20 repetitions then showed that the coordinator restored its `inputs.bin` in the other directory. `InputCopies` now verifies the directory first, which
`file_of_a_run_that_has_taken_the_path_is_not_replaced` covers. That test was not run without the change.

**Fourth fix.** The coordinator's checkpoints, its log and `audited-slot.json` relied on the other checks to end the run first. Each now verifies the directory before it writes, and so does the
removal of the checkpoints. These writes sync and wait for a full disk, which is when a user deletes a run, so they also go through a descriptor of the directory (`PinnedDirectory`).
The tests are `checkpoints_and_audited_slot_stay_out_of_the_next_run_at_the_same_path` and `compaction_writes_no_file_to_a_directory_that_has_replaced_the_pinned_one`.
They failed with the checkpoints and the log written by path.

**A failure in CI.** The second copy of the measurements was created after the sync of the first, with no check in between, and `suspended_run_changes_no_file_of_the_next_run_at_its_path` failed once for that.
Each copy is now opened without being created, and written only after a further check. The unchanged test then passed 32 of 32 times under load.

**Fifth fix.** The check and the write were still two system calls. With `strace` delaying one `openat` by 8 s while the directory was emptied and used again, the first run added
`measurements-1.bin` to the second, or replaced its `summary.json`. A writer now pins the directory, verifies it afterwards, and writes through the descriptor. On one machine the descriptor
is that of the agent's working directory, which the coordinator now creates first, so the write itself fails in an emptied directory. Neither delay changed a file after that.
A run that fails while another directory has its path now always names that cause. It also verifies the directory after the calibration of the bids, which it did not do before it wrote the keys.

`write_that_is_suspended_after_its_verification_changes_no_file` covers the mechanism, and does not compile without the fix. No test suspends each single writer.

**Sixth fix.** Every command that locks a directory for its results now creates the working directory (`OutputLock`), and removes it at its end. It remains after a kill,
which is harmless: the next command takes it over. The setup of `run` and `resume` uses a pinned layout. The expected failure below became a case of
`write_that_is_suspended_after_its_verification_changes_no_file`, and `write_to_an_emptied_directory_fails_before_the_next_run_starts` closes the window in which the directory has no lock file.

**Limits before that fix.** A virtual run and the coordinator of several hosts have no working directory, and a descriptor does not tell an emptied directory from its earlier self. If one of them is suspended
between a verification and its write, and its directory is emptied and used again, that write reaches the next run.
`suspended_write_changes_no_file_of_an_emptied_directory_without_a_working_directory` is expected to fail for that. Two remedies were not built. A subdirectory in every run would remain
after a kill, and a lock on the directory's inode would refuse the next run.

The setup of `run` and `resume` still writes by path after a verification, and so do the reports of a sweep. Systems other than Linux pin nothing.

A backup that is copied over the files of a running run keeps both inodes, and counts as an edit of
those files. So does one that is copied into the emptied directory of one of several hosts, while that host is suspended.

**Test.** `replaced_directory` of `slotsim-results`, whose three tests of a second run failed without the fix, and
`moved_directory::live_run_stops_when_its_directory_is_renamed`, which was not run without it.
`moved_directory::suspended_run_changes_no_file_of_the_next_run_at_its_path` failed without the second fix. Its case of SIGSTOP and an emptied directory
is a race, and passed once without the third. `run_on_one_machine_writes_no_file_to_its_emptied_directory` of `slotsim-agent` failed without that,
and so did `moved_directory::suspended_host_changes_no_file_of_the_directory_that_takes_its_path`.

**Cost.** Two `stat` calls for each verification, up to six more system calls for each pinned write, and up to three more components in each path, which were not timed. A node's `stderr.log` names files
through the working directory, and the agent makes those paths absolute in its own messages. A waiting host keeps the file system of its directory busy, so `umount` fails.

**Sweeps and searches.** They wrote their manifests, tables, reports and new runs by path. They now hold an `OutputLock`, which the processes of one sweep share, and create,
reduce and remove each run through it. The tests are `replaced_directory` of `slotsim-sweep` and `suspended_search_changes_no_file_of_the_next_one`.
