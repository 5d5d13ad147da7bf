# `--launcher` could not restart a host once the program's file was replaced

**Found by.** An independent test of deployments, by a model.

**How it showed.** Each launch printed "slotsim (deleted): not found".

**Cause.** `current_exe` appends that text once the file is unlinked.

**Fix.** The launcher gets the original path if that holds the same bytes, because machines may each have their own copy there. Otherwise it gets a copy of the running program in the run directory, which is deleted at the end.

**Tests.** `launcher_starts_the_running_build_after_its_file_was_replaced` in `tests/cli/host_restart.rs`. It failed with the program of 0.6.0.
