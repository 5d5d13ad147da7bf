# Subtotal and footer rows were simulated as blocks

**Found by.** An independent test of the results, by a model. 0.4.0 has the bug.

**Symptom.** The rows `sp1 Max`, `sp1 Sum`, `Total Result`, `Min`, `Max` and `Count`, and a total without a label, were blocks.

**Cause.** Aggregates were recognized by their text alone. These words cannot join that list, because `max` and `M3 Max` also label real blocks.

**Fix.** `refuse_statistic_rows` compares the numbers. It refuses a label that suggests a statistic if each of its rows holds that statistic of the neighbouring rows, and
it never removes a row. Final rows that lack the number or label of the others are checked too. `Grand Sum`, `Grand Count` and `Total Result` are skipped like `Grand Total`.

**Test.** `row_with_a_statistic_of_other_rows_is_refused` and `label_that_only_resembles_a_statistic_is_data` fail without the fix.

**Cost.** A real block `max` that repeats the largest time and size of the others is refused. [A later fix](results-footers-read-as-data.md) covers outdated numbers and other languages.
