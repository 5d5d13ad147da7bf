# The row `#101 (reorg)` was dropped among numbered rows

**Found by.** An independent test of the results, by a model. No release has the bug.

**Symptom.** A workload with the rows `#100`, `#101 (reorg)` and `#102` had two blocks.

**Cause.** If every row starts with `#`, a row without a plain number was refused only if its label was one word.

**Fix.** A note may follow the row number, as in 0.4.0. Any other row with numbers is refused, unless it starts with `##`, or with `# ` and a word.

**Test.** `annotated_row_number_is_not_taken_for_a_comment` fails without the fix.

**Cost.** None.
