# A sweep validated only its first seed

**Found by.** A reading of the code, by a model.

**Symptom.** A sweep started although `groups` did not fit with a later seed. That run could never finish, so the sweep could write no
tables.

**Cause.** The seed draws the selections, and only the first was loaded.

**Fix.** Every run's scenario is validated before anything is written. The error names the point and the seed.

**Where else.** A search does not know its seeds in advance. It validates each before its run.

**Test.** `grid_whose_later_seed_is_invalid_is_refused`. It was not run without the fix.

**Cost.** A sweep of 5,000 standard runs starts about a second later.

The first version of the fix parsed the workload table for each seed, which an independent test measured at 34 s more for 100 runs with 300,000
rows. Later seeds are now validated without that table.
