# Commented rows were read as formula errors, and some data rows as comments

**Found by.** An independent test of research results, by a model.

**Symptom.** The rows `#ab12,...` and `##2,...` were simulated. The rows `"#1,000",...`, and `#N/A,...` among text labels, were dropped.

**Cause.** Any word after `#` was a formula error, but only in a column that began with a digit. A row number had to be a plain integer.

**Fix.** A formula error is `#N/A`, `####`, or capitals that end with `!` or `?`, in any column, and other capitals only among numbers. A row number
may have separators. Among numbered rows, a row such as `#3fa9,...` is ambiguous and refused. Latency files use the same code.

**Where else.** A row and a column named `Avg` became a region, and are now aggregates (`row_and_column_named_avg_are_no_region`).

**Tests.** `commented_labels_are_skipped_and_formatted_row_numbers_and_errors_are_not`. It was not run without the fix. The finder's script passes.

**Cost.** None.
