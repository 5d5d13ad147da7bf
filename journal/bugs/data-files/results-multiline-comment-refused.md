# A quoted comment of two lines was refused

**Found by.** An independent test of the results, by a model. No release has it.

**Symptom.** "close its quote" for a comment whose quote was closed, if its second line had a comma.

**Cause.** The reader guessed from a cell's lines whether its quote was closed, because the `csv` crate does not report that.

**Fix.** `has_closing_quote` looks for the quote in the text of the row.

**Where else.** An unclosed quote in a skipped `Total` row hid the following rows, and is refused too.

**Tests.** `unambiguous_labels_and_comments_lose_no_block` and `comment_with_an_unclosed_quote_is_refused`, which fail without the fix. The finder's script passes.

**Cost.** None.
