# A new run of an earlier scenario format accepted a share without a node

**Found by.** A review of the changes since 0.4.0, by a model.

**Symptom.** With `format_version = 3`, a crash of 10% of seven validators injected nothing, without a warning.

**Cause.** The refusal took the format version to mean a stored run.

**Fix.** `Scenario::load` refuses such a share in every format. So does `slotsim fault`, which had the same mistake. A stored command is replayed as before.

**Test.** `new_run_of_an_earlier_format_refuses_a_share_without_a_node` and `new_command_in_a_run_of_an_earlier_format_refuses_a_share_without_a_node`. They were not run without the fix.

**Cost.** Such a `scenario.toml` of 0.4.0 needs an edit before it runs again.
