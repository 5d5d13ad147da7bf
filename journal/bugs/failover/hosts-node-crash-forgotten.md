# A node's crash disappeared with its host's directory

**Found by.** An independent test of several hosts, by a model.

**Symptom.** After a host had restarted with an empty directory, a run with a crashed node exited with 0.

**Cause.** The coordinator replaced its copy of a host's state with each report.

**Fix.** It merges each report into its copy, and syncs that as soon as it has a new exit. An exit carries the id of its agent's process, so
equal descriptions stay apart.

**Where else.** CPU time, durations, counters and peaks continue from the copy in the same way, also under `resume --lost-hosts`.

**Test.** `totals_survive_an_empty_directory_and_count_once_after_an_intact_one`. It uses the new code, so it was not run without the fix.

**Script.** The unchanged script passed in its one run on the final fix.

**Cost.** `state.json` has two more fields, both optional.
