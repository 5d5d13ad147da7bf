# `check` reported a violation after a virtual `resume` was killed

Found by an independent test of the operator's tools, by a model.

**Symptom.** `summary.json differs from the evidence`, although nobody had changed a file.

**Cause.** The result files were replaced one at a time, and nothing showed that a replacement was in progress.

**Fix.** One rename of the replay's directory to `replacement.tmp` commits the replacement. While that holds the manifest, `check` gives the
evidence's verdict and reports the files as incomplete, so it never passes. The next `resume` finishes the move without a replay.

**Where else.** A live upgrade rewrote its manifest before the seal. It now first seals the manifest as unverified, which `check` reports as
missing data.

**Test.** `resume_that_is_killed_while_it_replaces_the_results_leaves_no_violation_and_is_finished`, and
`upgrade_that_is_killed_before_it_seals_its_manifest_leaves_no_violation`, which also shows that an edit is still a violation. They were not
run without the fix. The script passes.

**Cost.** None.
