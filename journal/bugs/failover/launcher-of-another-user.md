# `resume` ran the launcher command of another user's run directory

Read from the code in an independent test of several hosts, by a model.

**Cause.** Only the directory's inode number guarded the recorded command, and the owner of a directory on a shared file system knows it.

**Fix.** `launcher.json` must also belong to the user who resumes, and is written with mode 644 at most. An archive that the user extracts
belongs to that user, and `resume` ran the command of one whose inode number we had made to match. A `launcher.json` whose modification time is before its
creation or after its last change now also counts as a copy, which refuses that archive. If a copy gets new modification times, or the file system has no creation
times, the inode number remains the only guard. A secret outside the run directory would close that, but would refuse every run of 0.4.0, which has none.

**Test.** `command_that_another_user_recorded_is_not_run`. It does not compile without the fix, so it was not seen to fail.
`command_of_an_extracted_file_is_not_run_although_the_inode_number_matches` was not run without its fix either.

**Cost.** Resuming another user's run needs `--launcher` or `--no-launcher`.
