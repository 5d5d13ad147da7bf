# A standby that no host had answered exited with 0

Found by an independent test of the operator's tools, by a model, and reproduced on the real programs.

**Symptom.** A standby started before the hosts. After `--host-timeout` it printed "No host answers any more" and exited with 0, although it had protected nothing.

**Cause.** Any silence of the hosts counted as the end of the run.

**Fix.** The standby exits with 2 and names the remedy, unless a host has answered it. It does not wait without a timeout, because the run may be over.

**Second fix.** The standby registers with each host in its poll, and a host of a complete run exits only after each registered standby has confirmed that, or has been silent for 10 s.
Silence without that report is now status 3. A standby that was cut off at the end also exits with 3, which errs on the safe side. The test is `standby_exits_with_0_only_if_the_run_is_complete`.

**Before that fix.** It still exited with 0 if hosts that have answered are all gone, because it cannot tell whether they have completed the run. It asks for their status once a second, and the hosts of a complete run can exit between two requests, so status 2 without that knowledge would be wrong for ordinary runs. A fix needs the hosts to wait until each standby has seen the end. `standby_fails_if_all_hosts_of_an_unfinished_run_have_failed` is the expected failure.

**Test.** `standby_that_no_host_has_answered_fails` failed without the fix.
