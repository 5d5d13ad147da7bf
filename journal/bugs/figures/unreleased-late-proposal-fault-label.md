# The `fault` column omits a builder's fault after a late proposal

**Found by.** The [unreleased work](../../decisions/unreleased-fixes.md) after 0.4.0.

**Symptom.** With every clock behind by 150% of a slot and `invalid-proof` on builder 0, that builder's rows have the reason `proof-invalid`
and the fault `clock-offset` alone. On 0.4.0 this holds for 23 of 40 rows.

**Cause.** The recorder labels a slot when its frame ends, from the first proposal that it has seen. A later proposal comes too late.
By the code, the second block of an equivocating proposer gets the label of the first. One run of 40 slots did not show that.

**Fix.** As in commit 95f4fcf, the recorder writes a label for each block that is late, or whose label differs from its slot's.

**Test.** `fault_column_names_the_faults_of_the_saved_builder`, which failed before.

**Cost.** `evidence.bin` has version 5.
