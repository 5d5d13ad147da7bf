# A run on several hosts that was interrupted during its pilot runs could not be resumed

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** `resume` said that `plan.json` does not exist. The manual's Slurm job then failed at every submission.

**Cause.** Only a run on one machine stored its options before the pilot runs.

**Fix.** `setup.json` has them until `plan.json` is durable. It is a separate file because scripts start the hosts once the plan exists. `resume` of an unstarted run now also keeps `--schedule`.

**Tests.** `run_on_several_hosts_that_ends_before_its_plan_is_resumed` in `tests/cli/host_restart.rs`. It failed with the program of 0.6.0.
