# `resume --hosts` with the same machines in another order was refused

**Found by.** An independent test of the known leads, by a model.

**How it showed.** Every host started with an empty directory, and the error advised `--lost-hosts`.

**Cause.** With an unchanged number of machines, hosts were assigned by position.

**Fix.** A host stays on the machine with its name in every case. A user who starts the hosts is told the indices.

**Tests.** `hosts_keep_their_machines_in_any_order` in `machines.rs`. Its first case asserted the old assignment by position, and now asserts the opposite. `launched_run_resumes_after_sigterm_and_sigkill_of_the_job_and_on_other_machines` asserted the position of one host too, and now asserts the machines of all five.
