# A search left a value with an incomplete run undecided

**Found by.** An independent test of the corrected figures, by a model.

**Symptom.** The first 16 runs of a value left it undecided, and a later run was incomplete. The search discarded 128 runs, printed `undecided`, and advised more seeds.

**Cause.** The evaluator cleared the samples of the current and later batches, and the confirmation judged those of the earlier ones again.

**Fix.** The confirmation discards all samples of a value with an incomplete run, which therefore fails at once.

**Cost.** None.

**Test.** `incomplete_run_in_a_later_batch_fails_an_undecided_value`.
It was seen to fail without the fix.
