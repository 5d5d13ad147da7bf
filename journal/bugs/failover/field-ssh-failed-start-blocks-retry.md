# A failed `--ssh` start left hosts running

**Found by.** An independent test of deployments, by a model.

**How it showed.** They held the ports for ten minutes, and no command could release them.

**Cause.** The coordinator offered the release for one second, and closed its connections while other hosts were still being copied and started.

**Fix.** It offers the release until the launcher's processes have exited. After ten seconds it kills them, and a machine that is still copying then starts no host.

**Limit.** A launcher that exits and starts its tasks over a second later still leaves hosts that wait for `--linger`.

**Tests.** `host_that_ssh_starts_after_another_has_failed_is_released` in `tests/cli/host_restart.rs`. It failed with the program of 0.6.0.
