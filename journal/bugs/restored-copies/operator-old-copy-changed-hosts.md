# `resume --hosts` from an old copy missed the running hosts

Found by an independent test of the operator's tools, by a model.

**Symptom.** It began the attempt that they were already running, and waited without an end.

**Cause.** It looked for running hosts only at the addresses in the copy.

**Fix.** It first asks at the addresses that `--hosts` and `--first-port` give, and keeps them if the run answers there.

**Test.** `resume::launcher_keeps_its_working_directory_and_an_old_copy_finds_the_hosts_at_their_new_addresses`. Without the fixes it fails
before it reaches this case.

**Script.** It passed once. An earlier run, at a load average of 440, exceeded its timeout of 40 s.

**Cost.** None.
