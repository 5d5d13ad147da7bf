# `check` reached the rebuilder of another run

**Found by.** One failure of `launched_run_resumes_after_sigterm_and_sigkill_of_the_job_and_on_other_machines` among tests that ran in parallel.

**Symptom.** `check` of a finished run exited with 3, because "the store of validator 1 lacks blocks that it had saved". The same check of a copy passed minutes later.

**Cause, inferred.** A host's directory names its sockets as `/proc/PID/fd/46`, and keeps that file after the run. Every agent uses the same descriptor number, and the machine has only
32,768 process ids. `check` thus asked another test's agent for the tip of the chain, and read no further than that. A copy of a running run reached the original in the same way.

**Fix.** The file also names a descriptor of the directory, and a client connects only if that is its own directory.

**Test.** `socket_is_reachable_only_through_its_own_directory` covers the copy. No test reuses a process id.
