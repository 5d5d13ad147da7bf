# A fault command to a suspended run was applied after it had failed

An independent test of the operator's tools, by a model, found this with Ctrl-Z. The cause, the fix and the tests are in
[the main entry](history-failed-fault-command-is-applied.md). The unchanged script passed in 1 of 1 run.
