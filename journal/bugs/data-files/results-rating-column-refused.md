# A workload with a column of `low`, `average` and `high` was refused

**Found by.** An independent test of the results, by a model. No release has the bug.

**Symptom.** "`average` may label an aggregate of other rows", for a file that 0.4.0 read.

**Cause.** [An earlier fix](results-total-suffix-drops-blocks.md) refused that word in any column but the first.

**Fix.** `is_rating_column` exempts a column that has only these three words, unless an `average` row is laid out like an aggregate. A filled first cell alone is
not enough, because `10,3000,Total` has one too.

**Where else.** The first column [has a fix of its own](results-first-column-average-dropped.md). A scale with further words is still refused.

**Test.** `average_in_a_rating_column_is_data` fails without the fix. It also has three aggregates that stay refused.

**Cost.** An aggregate that is labelled in such a column, spelled like the ratings and laid out like a block is read as a block, as in 0.4.0.
