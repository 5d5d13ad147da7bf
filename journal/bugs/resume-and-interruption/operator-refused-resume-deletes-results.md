# A refused `resume` had already deleted the results

Found by an independent test of the operator's tools, by a model.

**Symptom.** After a failed preflight, `summary.json`, `slots.parquet` and `nodes.csv` were gone, and the evidence and event logs had
changed.

**Cause.** The preflight ran last, and reading the evidence also truncated it.

**Fix.** `Recorder::resume` only reads, and opens its files when it first checks a slot. On one machine the keys, the stores' identities,
the consistency of the data and the preflight come before any write. A refusal does not rewrite `report.html`.

**Where else.** On several hosts the results, evidence and stores now survive a refusal. The hosts can check their data only after they have
fetched the plan of a new attempt, so the files that start them do change, and their event logs gain a note of the interruption. A node that
fails for a cause that arises after the validation still leaves the run without a summary until the next `resume`.

**Test.** `resume::refusal_names_its_cause_and_changes_no_file` and `resume::old_host_data_is_refused_before_the_results_are_removed`. With
the program of 0.4.0 the first fails, and the second does not end within 150 s. The script passes.

**Cost.** None.

**A failure after the validation.** We later killed the host agent as soon as `resume` had removed the summary. It was started again, and the run ended with all its results. After SIGKILL of the coordinator
at that stage, `slotsim check` printed the summary of the 12 checked slots, and the next `resume` wrote every file. Nothing is lost, and the old summary would not describe the new attempt, so this is no bug.
