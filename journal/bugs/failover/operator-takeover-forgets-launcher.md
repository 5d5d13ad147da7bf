# A takeover of running hosts did not record `--ssh`, `--launcher` and `--host-directory`

**Found by.** An independent test of the operator's tools, by a model. Version 0.6.0 has it too.

**How it showed.** The next `resume` waited for the user to start the hosts. With `--ssh`, it started them in an empty directory, and was refused.

**Cause.** Only a `resume` that launches every host wrote `launcher.json`.

**Fix.** A `resume` beside running hosts records those options too. It ignores only `--hosts` and `--first-port`, and its warning now says so.

**Test.** `takeover_of_running_hosts_records_its_launcher` in `tests/cli/launcher_options.rs` failed without the fix, and passed 20 times under load.
