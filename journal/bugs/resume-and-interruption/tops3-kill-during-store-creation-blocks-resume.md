# A kill during the first stamps of the stores blocked `resume`

Found by an independent test of the operator's tools, by a model.

**Symptom.** `resume` refused a run that was killed in its first 0.35 s, because "the log is an old copy".

**Cause.** A store with only `generation-1.json.tmp` counted as present. Without a stamp it seemed to predate the replicated log, and its time was rounded up past the bound.

**Fix.** Temporary files do not make a store present. It has no cost.

**Where else.** The host's listings of stamps, join records and moved stores select their entries by name.

**Test.** `store_whose_first_stamp_was_interrupted_is_absent`. It was not run without the fix.
