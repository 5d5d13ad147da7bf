# `resume` ignored an edited `scenario.toml`

Found by an independent test of the operator's tools, by a model.

**Symptom.** The report showed a deadline that the nodes had not used.

**Cause.** The nodes read `genesis.json`, the report reads `scenario.toml`, and only `check` compared them.

**Fix.** `resume` refuses unless both resolve to the same settings, so layout and comments do not matter.

**Test.** `resume::refusal_names_its_cause_and_changes_no_file`. This case was not run without the fix. The script passes.

**Cost.** None.
