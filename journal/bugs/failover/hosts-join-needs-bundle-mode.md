# A join ended the coordinator after `chmod -R g+rX` of the run directory

**Found by.** An independent test of several hosts, by a model.

**How it showed.** The coordinator exited with "has mode 640; expected 600", and wrote no summary.

**Cause.** It read `bundle.json` again at each change of the hosts and at each launch, and took an error for a failure of the supervisor.

**Fix.** It reads the file once, and keeps the bundle in memory. A failed write of the new copy is a warning.

**Tests.** `host_joins_after_the_bundle_was_made_readable` in `tests/cli/host_restart.rs`. It failed with the program of 0.6.0.
