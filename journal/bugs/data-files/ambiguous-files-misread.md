# Row names, units and footers were misread

**Found by.** Independent tests by models.

**Symptoms.** A table from R's `write.table` with an empty last column was read one column to the left. `Block value (ETH)` was dropped, and
a matrix under `RTT (s)` was read as milliseconds. A footer with an unknown label, and a row of totals with a number for a label, became blocks.
A matrix with `Round trip (ms)` or `2025` in its corner was refused for a missing column.

**Cause.** Each rule accepted whatever it did not recognize, and nothing showed what had been read.

**Fix.** Each of those files is refused with its line, and the commands print the row count and each column's median and maximum. A footer is now
recognized by its form instead of its words: the labels above it are row numbers, one series or of one length, and its own label is not. The new
footer checks apply only to users' files, so the table in a stored `scenario.toml` still opens.

**Options not taken.** Converting ETH or seconds would be another guess, for example for `value (k)`. Refusing every file with free-text labels would close the
last gap, but it would also refuse `transfers`, `swaps`, `mints`, which the manual of 0.5.0 accepts. A blank row before the last rows is no usable sign, because
the manual lets blank rows stand anywhere.

**What remains.** Below free-text labels, a footer with an unknown label and outdated numbers equals a block in every respect. The manual states that limit.
