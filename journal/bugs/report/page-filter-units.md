# Table filters ignored units

An independent test of the reports in a browser, by a model, found it. `profit>1` compared gwei in a column of ETH, and `size>750kB` and `deadline<0.95s` matched no row.

**Cause.** Filters use a column's sort value, which was in gwei. A value lost the suffix `%` or `ms` whatever the column's unit was, and any other suffix gave NaN, which matches nothing.

**Fix.** Columns of ETH sort in ETH. `quantity.js` converts a suffix to the column's unit. The table names a value that it cannot read.

**Where else.** Numbers were compared with their unformatted text, so `=` missed a rounded cell, and the displayed minus sign was not accepted. Both work now.

**Test.** The two filter tests in `browser/run-facts.test.mjs` and `browser/sweep-facts.test.mjs`. They fail with 0.4.0. The bug has no script.

**Cost.** None.
