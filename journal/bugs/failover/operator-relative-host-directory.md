# `resume` from another working directory missed a relative `--host-directory`

Found by an independent test of the operator's tools, by a model.

**Symptom.** It called intact data absent, and advised `--lost-hosts`.

**Cause.** The path was recorded as typed.

**Fix.** `launcher.json` records the working directory, and the launcher runs there if it exists. That also covers a relative command. An
absolute path would have broken launchers such as `ssh`, for which the path is relative to the remote shell.

**Test.** `resume::launcher_keeps_its_working_directory_and_an_old_copy_finds_the_hosts_at_their_new_addresses`. It fails without the fix.
The script passes.

**Cost.** None. Runs of earlier versions have no recorded directory.
