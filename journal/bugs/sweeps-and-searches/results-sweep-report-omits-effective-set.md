# A sweep's report omitted a `--set` that was in effect

**Found by.** An independent test of the results, by a model. Version 0.4.0 does not have it.

**Symptom.** With `--set KEY=A --vary 'arm=base(),other(KEY=B)'`, the report, its downloads and `sweep.json` did not name the option that decided the results of `base`.

**Cause.** `list_fixed_assignments` dropped an assignment that any value replaced.

**Fix.** It drops only one that every value of some dimension replaces.

**Where else.** `search.json` uses the same function.

**Test.** `assignment_is_fixed_unless_every_value_of_a_dimension_replaces_it`, which was not run without the fix. The finder's script passes.

**Cost.** None.
