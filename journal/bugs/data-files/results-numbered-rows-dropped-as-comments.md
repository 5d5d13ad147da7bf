# One plain row turned all numbered rows into comments

**Found by.** An independent test of the fixes of research results, by a model.

**Symptom.** A file with 100 rows such as `#22000001` and one without `#` gave a workload of one row.

**Cause.** The first fix of commented rows took `#1` for a row number only if every row had one.

**Fix.** A file in which most rows have one, but not all, is ambiguous and refused.

**Tests.** `no_data_row_is_taken_for_a_comment`. The finder's script passes.

**Cost.** None.
