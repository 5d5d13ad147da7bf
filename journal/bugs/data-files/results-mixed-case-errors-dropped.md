# A row that began with a formula error in mixed case was dropped

**Found by.** An independent test of research results, by a model.

**Symptom.** A workload ran without its row `#Div/0!,2000`. No release has the bug.

**Cause.** A word with a lowercase letter after `#` was always a comment.

**Fix.** In a numeric first column, a word that ends with `!` or `?`, `#Error` and `#N/A` are formula errors in any case.

**Where else.** Latency files use the same code. Other lowercase words, such as `#outlier`, remain comments.

**Test.** `formula_error_in_mixed_case_is_refused_in_a_numeric_column` fails without the fix. The script passes.

**Cost.** A comment such as `#why?,2000` in such a file is now a row; `# why?` is not.
