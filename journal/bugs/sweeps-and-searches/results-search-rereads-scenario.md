# A search read its scenario again for every run

**Found by.** An independent test of research results, by a model.

**Symptom.** Saving the scenario during a search mixed two experiments into one interval, with exit status 0.

**Cause.** `Space` kept only the path.

**Fix.** A `FileCache` keeps the scenario and its data files as they were first read. A search loads every listed value at its start, so
that covers varied data files. A sweep read the files once for each point, and now uses the cache too.

**Tests.** `later_changes_of_the_files_have_no_effect`. The finder's script passes.

**Cost.** The files stay in memory, at most 64 MB for each data file.
