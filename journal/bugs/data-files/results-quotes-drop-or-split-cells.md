# Quotes dropped a block or changed its numbers

**Found by.** An independent test of the results, by a model. 0.4.0 has the bug.

**Symptom.** Ditto marks in two adjacent rows dropped the first row. `812.5, "64,020", ` gave a payload of 64 bytes.

**Cause.** The check for hidden rows ignored the first line of a cell. The reader does not recognize a quote after a space, and the unpaired quotes of the two halves were stripped.

**Fix.** A cell is refused if its first line holds numbers like those that follow the cell. A row is refused if one cell opens a quote and a later one closes it.

**Test.** `quotes_that_merge_rows_or_split_a_cell_are_refused` fails without the fix.

**Cost.** A split note is refused even where it shifts no used column.
