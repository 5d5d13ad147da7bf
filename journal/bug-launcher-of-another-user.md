# `resume` ran the launcher command of another user's run directory

Read from the code in an independent test of several hosts, by a model.

**Cause.** Only the directory's inode number guarded the recorded command, and the owner of a directory on a shared file system knows it.

**Fix.** `launcher.json` must also belong to the user who resumes, and is written with mode 644 at most. An archive that the user extracts
belongs to that user, so there the inode number remains the only guard: its author would have to guess it.

**Test.** `command_that_another_user_recorded_is_not_run`. It does not compile without the fix, so it was not seen to fail.

**Cost.** Resuming another user's run needs `--launcher` or `--no-launcher`.
