# A sweep published the runs of another sweep

**Found by.** An independent test of research results, by a model.

**Symptom.** After `rm DIR/*`, a sweep with another grid took the remaining `runs/` for its own, and exited with 0.

**Cause.** A directory with `locks/` and no `sweep.json` counted as a sweep that was being created. A run was accepted by its name, state
and build alone.

**Fix.** `runs/` without `sweep.json` is refused. `sweep.json` has a digest of each point's `scenario.toml`, and a finished run with another
scenario, seed, engine or build is an error, for `report` too. The error was preferred to running it again, which would delete somebody's
results. Sweeps of earlier versions have no such digests, so only their engine and build are compared.

**Tests.** `refuses_runs_without_a_manifest` and `refuses_the_run_of_another_point_or_seed`. The finder's script passes.

**Cost.** `sweep.json` has format version 4. Each scan of a sweep reads every finished run's `scenario.toml`.
