# `resume` overwrote a run whose `plan.json` was absent

Found by an independent test of the operator's tools, by a model.

**Symptom.** It replaced the keys, deleted the evidence and the results, and hung.

**Cause.** The absence of one file was taken as proof that no node had run.

**Fix.** Without `plan.json`, `resume` refuses. It starts again with new keys only if the plan itself says `is_setup_pending` and no host
directory exists.

**Where else.** `check` took an unreadable plan for that of one machine. It now names the file.

**Test.** `resume::refusal_names_its_cause_and_changes_no_file`. It fails with the program of 0.4.0. The script passes.

**Cost.** A run that was killed before it wrote its plan needs `slotsim run` again. It holds no data.
