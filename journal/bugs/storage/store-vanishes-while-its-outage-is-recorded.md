# A live run stopped because a file vanished while its store was synced

**Found by.** Live fuzz seed 600042, once, on commit de790e60 and a loaded machine. Five repetitions passed.

**Symptom.** The host ended with "cannot record the outage of node 4: cannot sync ./nodes/validator-4/data: No such file or directory". The run exited with 3 and wrote no results.
The case erases that validator's disk in slots 26 to 30, and the fuzzer kills processes.

**Cause.** It was found by reading, since the run never repeated it. The directory had not vanished. `apply_disk_fault` ends with `sync_directory_files`, and names
the directory in each of its errors. That function listed the files and then opened each. Meanwhile another job of the agent can delete the marker of an
old checkpoint, or rename the temporary file of a stamp. `HostedStores::write_stamp`, the first suspect, has no error with that text.

**Elsewhere.** The recovery of a store also syncs each listed file, while the rebuilder can delete the `unrebuilt` marker. At the end of a run, the same race
skipped the sync of a store's remaining files, with a warning.

**Fix.** All three use `sync_listed_file`, which skips a file that has been deleted. The absence of the directory is still an error.

**Test.** `sync_skips_a_file_that_is_deleted_after_the_listing` of `slotsim-files` failed without the fix, with the same error.
