# Blocks labelled like `22000001 Total` were dropped

**Found by.** An independent test of the results, by a model. No release has it.

**Symptom.** A workload of ten such blocks was simulated as its first block alone, or refused as empty.

**Cause.** The [fix for totals outside the first column](results-total-row-outside-first-column.md) skipped every row whose label ended with ` Total`, and removed last rows
one by one while any cell resembled an aggregate's label. The text cannot tell such a row from data, so any guess is wrong for some file.

**Fix.** The three guesses of that fix are removed: the suffix, the last rows, and `All` in a matrix. A row is skipped only for an exact label in the first column, as in 0.4.0, or
in a pair's region columns. `refuse_ambiguous_labels` refuses the other cases with the line and a remedy. It never removes a row. A label that every row has singles out none, and is accepted.

**Where else.** The cases `p99`, `mean` and `median`, and two sections that each end with `Total`, are refused too. A first cell `#1` beside labels without `#` stays a comment, as the manual says.

**Tests.** `unambiguous_labels_and_comments_lose_no_block` and `row_that_may_be_an_aggregate_is_refused`, which fail without the fix. The finder's script passes.

**Cost.** A workload with a text column such as `load`, with the values `average` and `high`, was refused until [a later fix](results-rating-column-refused.md). 0.4.0 read it.
