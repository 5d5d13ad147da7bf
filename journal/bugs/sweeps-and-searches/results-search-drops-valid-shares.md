# A search left out valid shares if the validator count was varied too

**Found by.** An independent test of research results, by a model.

**Symptom.** It ran 6 of 14 valid combinations.

**Cause.** A range omitted the shares that selected no node in the unchanged scenario.

**Fix.** A value stays if it is valid with any listed value, or either end, of another variable. The search skips invalid combinations itself.

**Tests.** `range_of_shares_keeps_those_that_select_a_node_at_another_varied_value`. It was not run without the fix. The finder's script passes.

**Cost.** None.
