# A footer row of a latency matrix became a region

**Found by.** An independent test of the results, by a model. 0.4.0 has the bug.

**Symptom.** A row `Max` or `Validators` got an equal share of the nodes. Two spellings of the first region gave two regions.

**Cause.** Each column needed a row, but no row needed a column. Any row without a column also exempted the first column, as if the matrix were a triangle.

**Fix.** Rows and columns must match. The exemption applies only if no pair has a time in both directions, and to one row and one column.

**Test.** `matrix_row_without_a_column_is_refused` fails without the fix. `every_layout_of_a_triangle_is_read` passes with and without it.

**Cost.** A triangle that has its diagonal but lacks its last column cannot be told from a footer, and is refused unless `network.regions` is set.
