# A sweep's plot omitted a point without a note

**Found by.** An independent test of the research commands, by a model.

**Symptom.** With one validator cut off for four of ten slots, the point had no `block_p99_ms`. The plot left out this point, the worst one, and did not say so.

**Cause.** The plot dropped every point without an estimate, as it does for points whose runs have not finished.

**Fix.** The caption, and the note in exported images, name the points that have finished runs and no value. If no point has a value although some run has one,
the same text replaces "No run has a value".

**Where else.** The note applies to every metric, and to plots of differences.

**Test.** The browser test "a plot names the points whose arrival percentile is unknown" fails without the fix.

**Cost.** None.
