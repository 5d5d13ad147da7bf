# A sweep refused a variant that empties a table

**Found by.** An independent test of the fixes of research results, by a model.

**Symptom.** `lognormal(workload={})` was refused beside `--vary workload.order`.

**Cause.** The new check of overlapping keys took an empty table for a scalar.

**Fix.** An empty table or array stands for the entries that it removes.

**Tests.** `later_key_adds_to_a_table_that_a_variant_has_emptied`. The finder's script passes.

**Cost.** None.
