# A test interrupted a standby before its takeover was recorded

**Found by.** A run of the process tests under load, by a model.

**Symptom.** `every_host_is_replaced_and_a_standby_with_the_first_bundle_takes_over` failed in 1 of 7 runs, because `unplanned_failures` lacked the `resume`.

**Cause.** The test waited for five further rows. The standby had not restored `slots.csv` yet, so the checkpoint's rows satisfied that wait. Both hosts' `state.json` show that the
interruption came at the start of the replay, and a failure is recorded at its end.

**Fix.** The test first waits for a row that the killed coordinator had not written. Its assertion is unchanged.
