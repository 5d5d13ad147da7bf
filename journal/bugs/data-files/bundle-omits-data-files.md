# `resume --bundle` did not recreate the copies of the data files

**Found by.** A model that read the code during an independent test.

**Symptom.** The rebuilt directory lacked `workload.csv` and `latency.csv`. No result changed, because `scenario.toml` embeds the data.

**Cause.** The bundle had only the resolved scenario, and not the bytes of the files.

**Fix.** The bundle has the bytes, and `resume` writes them before the file that marks the directory as complete.

**Cost.** `bundle.json` grows by twice the size of the files. A bundle of 0.6.0 lacks them, so its directory still does.

**Test.** `rebuilt_directory_has_the_copies_of_the_data_files` failed without the fix.
