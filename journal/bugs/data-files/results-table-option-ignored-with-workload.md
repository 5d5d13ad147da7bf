# `--set 'prover={cost=...}'` was silently ignored with a workload file

**Found by.** A review of the code, by a model.

**Symptom.** The run used the times of the file, although `--set prover.cost=...` is refused for having no effect.

**Cause.** The check compared only the key of the option.

**Fix.** It also looks for `cost` in a table that is assigned to `prover`, and for `size` in one that is assigned to `payload`. `--vary` uses the same code.

**Test.** `table_option_that_the_rows_replace_is_refused` fails without the fix.

**Cost.** Such commands now exit with 2.
