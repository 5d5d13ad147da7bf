# A `Grand Average` row was simulated as a block

**Found by.** An independent test of the results, by a model. 0.4.0 has the bug.

**Symptom.** The rows `1 Average`, `2 Average` and `Grand Average` gave three blocks.

**Cause.** `Grand Average` was not among the labels of aggregates, and a suffix that every row has is accepted.

**Fix.** It is now such a label.

**Where else.** So are `Grand Max` and `Grand Min`.

**Test.** `unambiguous_labels_and_comments_lose_no_block` fails without the fix. The finder's script passes.

**Cost.** None.
