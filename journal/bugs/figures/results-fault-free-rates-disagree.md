# The two fault-free rates added up to more than 100%

**Found by.** An independent test of research results, by a model.

**Symptom.** With rational builders, `fault_free_proven_percent` was 100 and `fault_free_noop_percent` 4.67.

**Cause.** Only the first left out exercised options.

**Fix.** Both use `SlotRow::is_fault_free`, as the summary does.

**Tests.** `both_fault_free_rates_leave_out_exercised_options`. The finder's script passes.

**Cost.** None.
