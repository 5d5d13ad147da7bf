# A failure during the setup of a run blocked its directory

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** After a kill, a full disk or a power cut before `manifest.json` or `plan.json` existed, both `resume` and `run` exited with 2. `resume` even told the user to use `run`.

**Cause.** `resume` needs those files, and `run` required an empty directory.

**Fix.** `run --output` creates and syncs the lock file first, and holds it throughout. It reuses a directory that has an unheld lock file and otherwise only setup files. On several hosts the evidence
precedes the plan, so it counts as a setup file beside `bundle.json` while `slots.csv` has no row. A user's own `scenario.toml` has no lock file beside it, and any other file makes `run` refuse as before.

**Where else.** A sweep already restarts its unfinished runs. Without `--output`, a retry takes the next number. The first version missed the copies of the data files, which a later independent test found.

**Test.** `run_replaces_an_unstarted_run` fails without the fix. `run_keeps_results_and_files_of_the_user` and `run_keeps_a_run_that_is_starting` guard it. With the finder's harness, `run` succeeded after each of
12 failures during setup, on both engines and on several hosts.

**Cost.** One more sync for each run.
