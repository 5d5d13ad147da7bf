# Blocks labelled `average` in the first column were dropped

**Found by.** An independent test of the results, by a model. 0.4.0 has the bug.

**Symptom.** A workload whose first column had `low`, `average` and `high` ran without its `average` rows.

**Cause.** That word in the first column always labelled a skipped aggregate.

**Fix.** Among text labels, `Average`, `Avg`, `Mean` and `Median` are skipped only if such a row also follows the last block, and is not spelled like the ratings above it.
Otherwise the rules of the other columns apply: a rating is data, and anything else is refused.

**Test.** `average_among_text_labels_in_the_first_column_is_not_dropped` fails without the fix.

**Cost.** An `Average` row above blocks with text labels is refused, although 0.4.0 skipped it. A last row `average` below other words, as in `best`, `worst` and `average`, is still skipped.
