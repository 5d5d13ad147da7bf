# `resume` from a backup of the stopped run hung if the running hosts were cut off

Found by an independent test of the operator's tools, by a model.

**Symptom.** It printed "waiting for the hosts", and still waited 70 s after the links had returned.

**Cause.** A plan that recorded a stop skipped the wait for silent hosts, although a backup records the stop of an earlier attempt. The start then waited without a timeout for
running hosts to listen.

**Fix.** The wait is skipped only if `--hosts` also names other machines.

**Where else.** If the cut outlasts `--host-timeout`, the start now fails once it finds the hosts running, restores its files and leaves the hosts to the next `resume`.

**Test.** `resume_from_a_backup_of_the_stopped_run_waits_for_stalled_hosts`. The script passes.

**Cost.** If all machines of a stopped run drop connections, `resume` on them starts two minutes later.
A later test asked whether a cleanly stopped run needs this wait. It does: its directory is identical to a backup of it whose original has continued, and hosts that are
switched off are as silent as those that are cut off. Hosts that refuse the connection cause no wait, and the manual states the wait.
