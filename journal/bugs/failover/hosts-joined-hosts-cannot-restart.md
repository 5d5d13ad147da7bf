# Joined hosts that stopped together could not be restarted with `--join`

**Found by.** An independent test of several hosts, by a model.

**How it showed.** After a takeover, each waited for an answer of the others before it looked for its own directory.

**Cause.** Only the answers of other hosts told a joining process which host it had been.

**Fix.** A joined host writes `join.json` into its directory, with the chain id and the joined hosts up to itself. `slotsim host` reads those records first, and continues as a stopped host without any answer.

**Tests.** `joined_host_starts_from_its_directory_while_nothing_else_runs` in `tests/cli/host_restart.rs`. It failed with the program of 0.6.0.
