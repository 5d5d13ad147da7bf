# A workload's `Total` row was simulated unless its label was in the first column

**Found by.** An independent test of the results, by a model. Version 0.4.0 has it too.

**Symptom.** Nine blocks of 3 s and their total gave 10% no-ops, if the table started in column B or had its labels in the last column.

**Cause.** Only the first cell of a row was tested for the label of an aggregate.

**Fix.** Columns that are empty from the left edge are removed first. A workload's last rows are also skipped if any column has such a label, unless another row has the same one there,
as in a column `load` with the values `average` and `high`.

**Where else.** A comment in column B, Excel's subtotal `sp1 Total` and pandas' margin `All` in a latency matrix are now skipped too. A comment with an unclosed quote, which
hid the following rows, is refused.

**Tests.** `aggregates_and_comments_are_skipped_outside_the_first_column`, `margins_of_a_pivot_table_are_no_region` and `comment_with_an_unclosed_quote_is_refused`, which were not run without the fix.
The finder's script passes.

**Cost.** A last block is skipped if a text column has a word such as `average` in that row alone.
