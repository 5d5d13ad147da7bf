# `resume --bundle` began a run again from genesis if its hosts got empty directories

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** Without `--host-directory`, the launched hosts had no data. A record that a client had read changed, a transfer vanished, and the run exited with 0.

**Cause.** The rebuilt directory had the plan of the run's start, so its coordinator could not be told from that of `run`. Only a standby refused hosts without a generation.

**Fix.** The rebuilt `plan.json` has `is_from_bundle`, which also holds for a later plain `resume`. Such a coordinator refuses if no log has a generation, and names `--host-directory`.

**Cost.** A run whose directory is lost before its first generation needs `slotsim run` again.

**Tests.** `resume_from_a_bundle_does_not_begin_the_run_again_on_empty_hosts` in `tests/cli/host_restart.rs`. It failed with the program of 0.6.0.
