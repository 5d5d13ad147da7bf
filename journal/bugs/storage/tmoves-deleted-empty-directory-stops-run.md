# A cleanup of empty directories stopped a live run

**Found by.** An independent test of the fixes of paths, by a model.

**Symptom.** `find RUN -type d -empty -delete` stopped a run on one machine, with an error about a directory that existed. `resume` finished it.

**Cause.** [The fix for emptied directories](results-stale-run-overwrites-results.md) leads every path through `working-directory/probe`, which was empty.

**Fix.** That directory has a small file. Emptying the run directory still unlinks it. The agent first wrote it at its start, so that a refused `resume` changed a file
(`lead-refused-resume-changes-logs`). It now does so at its admission.

**Test.** `live_run_continues_when_its_empty_directories_are_deleted`, which failed without the fix.

**Cost.** One file.
