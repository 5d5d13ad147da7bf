# Commented rows of a data file were simulated

**Found by.** An independent test of research results, by a model.

**Symptom.** `# 22000002,99000,2000000` was a block, and a comment with a comma was refused.

**Cause.** Only the first cell of such a row was ignored, so that `#1` could be a row number.

**Fix.** Such a row is a comment, unless every row starts with `#` and this one has a number. Formula errors such as `#N/A` stay cells, so
they are still refused. A header without `#` is preferred to a comment that names the columns. Latency files use the same code.

**Tests.** `commented_rows_are_skipped_and_numbered_rows_are_not`. The finder's script passes.

This fix caused [further bugs](results-data-rows-silently-skipped.md), which are fixed too.

**Cost.** None.
