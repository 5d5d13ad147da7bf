# A search refused options that `run` accepts

**Found by.** An independent test of research results, by a model.

**Symptom.** With `--slots 400` and a `--set` fault in slot 300 of a file with 200 slots, the exploration ended with "slot 300 does not
exist".

**Cause.** The exploration's shorter length replaced the user's `--slots` before the validation.

**Fix.** Each scenario is loaded as `run` would load it, and then cut by `Scenario::truncate_slots`. That covers `until`, overrides and
traces too.

**Tests.** `short_run_drops_a_fault_beyond_the_slots_of_the_file`. The finder's script passes.

**Cost.** None.
