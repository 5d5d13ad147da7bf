# A small mean was printed as 0.00

**Found by.** The [unreleased work](../../decisions/unreleased-fixes.md) after 0.4.0, by a model.

**Symptom.** A mean below 0.005 without an interval was printed as zero. The tables were right.

**Cause.** Only the interval chose the precision.

**Fix.** Such a mean has at least two significant digits.

**Test.** `mean_without_an_interval_has_two_significant_digits`. We did not run it without the fix.

**Cost.** None.
