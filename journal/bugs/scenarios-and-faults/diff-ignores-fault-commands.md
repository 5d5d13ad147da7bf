# `diff` called the settings equal after `slotsim fault`

An independent test, by a model, gave the lead.

**Cause.** `diff` compared only `scenario.toml`, and the commands are in `plan.json`.

**Fix.** It lists them among the settings, under `(fault commands)`.

**Test.** `fault_commands_are_settings`, which was not run without the fix. The bug has no script.

**Cost.** None.
