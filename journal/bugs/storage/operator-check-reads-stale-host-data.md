# `check` read host data that the run had left behind

Found by an independent test of the operator's tools, by a model.

**Symptom.** For a run that was finished from a copy while its hosts ran on in the original, it reported 48 lost payloads.

**Cause.** It took any `host-data/` of the current attempt for the hosts' stores.

**Fix.** It gives a note instead if `endpoints.json` records other directories and the directory's report is older than the run's. Either
fact alone excuses nothing, so a moved run and an old copy in the recorded directory are still audited.

**Where else.** A host that restarted in another directory meets the same two conditions.

**Test.** `host_data_is_skipped_only_if_it_is_older_and_the_run_recorded_another_directory`. It does not compile without the fix, so it was
not seen to fail. The script passes.

**Cost.** None.
