# A workload's `Total` row was simulated unless its label was in the first column

**Found by.** An independent test of the results, by a model. Version 0.4.0 has it too.

**Symptom.** Nine blocks of 3 s and their total gave 10% no-ops, if the table started in column B or had its labels in the last column.

**Cause.** Only the first cell of a row was tested for the label of an aggregate.

**Fix.** Columns that are empty from the left edge are removed first. Such a label in any other column refuses the file. A first fix skipped those rows,
and [lost blocks](results-total-suffix-drops-blocks.md).

**Where else.** A comment in column B is skipped too. Excel's subtotal `sp1 Total`, pandas' margin `All` and a comment with an unclosed quote, which
hid the following rows, are refused.

**Tests.** `unambiguous_labels_and_comments_lose_no_block`, `row_that_may_be_an_aggregate_is_refused`, `margins_of_a_pivot_table_are_no_region` and `comment_with_an_unclosed_quote_is_refused`.

**Script.** The finder's script asserts exit status 0, so it stops at the refusal of its second layout. A copy that also accepts a refusal which names the line of the total passes.
