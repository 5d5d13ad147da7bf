# A test failed because the kernel continued its stopped host

**Found by.** A run of the process tests in the background, by a model.

**Symptom.** `old_process_of_a_moved_node_reports_no_run_time` failed once. Its host, which the test stops with SIGSTOP, ran again after 2.2 s.

**Cause.** The hosts were in the test's process group. When the shell that had started the tests exited, that group became orphaned and had a stopped member, so the kernel sent it SIGHUP and SIGCONT.
The tests ignored the first signal. The host answered again before `--failover-timeout`, and its nodes rightly stayed. The product has no race here.

**Fix.** `spawn_host` gives each host a process group of its own, which is not orphaned while the test runs. Tests that stop a coordinator can still be disturbed in this way.

**Test.** None of the project. A script started the test in a new session with SIGHUP ignored, and exited 2 s after the host had stopped. The test then timed out "waiting until validator 4 has moved" in 1 of 1 runs, and passes with the fix.
