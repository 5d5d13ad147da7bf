# `load_sweep.py` rejected every sweep of 0.6.0 and later

**Found by.** An independent test of the clients, by a model.

**Symptom.** The example exited with `format_version is 6; expected one of (1, 2, 3, 4)`. With that accepted, a sweep with `--keep summary` ended in a `FileNotFoundError`.

**Cause.** No test ran the example, so two new format versions and the reduced runs passed it by.

**Fix.** It accepts the versions 5 and 6. It reads the slots of the runs that have them, and prints how many runs those are.

**Where else.** `follow_records.py`, the only other example, checks no version. It verified the records of a live run of this build.

**Test.** `.ci/examples` runs the example on whole, reduced and mixed sweeps of the current build, and on the stored sweep of each release. It was seen to fail without either half of the fix.

**Cost.** CI installs pandas and pyarrow, and the test takes 7 s.
