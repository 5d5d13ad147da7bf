# Two stray quotes in comments hid the rows between them

**Found by.** An independent test of the results, by a model.

**Symptom.** The blocks between the lines `"# slow` and `# 12"` were dropped without an error.

**Cause.** The two quotes form one valid CSV cell. The [fix for comments of several lines](results-multiline-comment-refused.md) accepted every comment whose quote is closed.

**Fix.** `refuse_quoted_rows` checks every row before any is skipped. It refuses a cell in which a later line has two numbers, or one number and the cells of a row.

**Where else.** The check also covers aggregate rows, the header, notes in data rows, latency files, and a title that contains a copy of the header.

**Test.** `rows_between_two_stray_quotes_are_refused` fails without the fix.

**Cost.** One more pass over the file. A real note with a later line such as `1,000 blocks` is refused with its line number.
