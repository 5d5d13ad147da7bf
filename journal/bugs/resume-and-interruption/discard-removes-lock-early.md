# A run that could not start removed its lock file before its other files

**Found by.** A review of the code, by a model. We did not reproduce it on the program.

**Symptom.** A kill during the removal could leave setup files without the lock file, so that the same `run` was refused. Another command could also lock the directory meanwhile.

**Cause.** `NewRun::discard` removed the files in the order of the directory.

**Fix.** It removes the lock file last.

**Test.** `lock_file_is_removed_last`, which fails without the fix.

**Cost.** None.
