# A concurrent test takes the ports of a killed run

- **Found by:** a CI run on 5419e05, in which `resumes_after_sigkill_and_after_ctrl_c` saw other URLs after `resume`.
- **Cause:** a killed run's ports are free until `resume`, which then correctly takes others. The test held them for most of that time, but had to release them before it started `resume`. Another test's run could take them then, and another test's child process could still hold the inherited guard socket until its `exec`. The failed run does not show which of the two happened.
- **Fix:** the test has an exclusive workspace, which excludes both. Its assertions are unchanged. The unit test of `PortReservation::reclaim` had the same race with the transport tests, and now has its own binary.
- **Cost:** the test runs alone.
