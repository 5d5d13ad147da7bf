# Overrides and selections refused a region in another case

**Found by.** The [unreleased work](../../decisions/unreleased-fixes.md) after 0.4.0.

**Symptom.** For a latency file with the region `Oslo`, `network.regions` accepted `oslo`. `region:oslo` and `network.overrides` refused it.

**Cause.** Each of the three compared names in its own code.

**Fix.** Overrides and selections share `NodeLabels::find_label`, which prefers an exact match and otherwise ignores case.

**Test.** `overrides_and_selections_ignore_the_case_of_a_region`. We did not run it without the fix.

**Cost.** None.
