# A last workload row labelled `average` was dropped although it was no average

**Found by.** An independent test of the open leads of 0.6.0, by a model.

**Symptom.** A workload with the rows `best`, `worst` and `average` ran with two blocks.

**Cause.** A label such as `average` after the last block was skipped without a look at its numbers.

**Fix.** Among text labels, such a row is skipped only if its numbers are a statistic of all blocks or of their last group. Otherwise the file is refused with that line.

**Cost.** A file with text labels and an outdated average is now refused. Its user deletes the row.

**Test.** `average_among_text_labels_in_the_first_column_is_not_dropped` in `crates/model/scenario/tests/scenario/data_files.rs`. It was seen to fail without the fix.
