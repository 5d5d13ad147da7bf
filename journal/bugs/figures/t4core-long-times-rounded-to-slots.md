# The manual omitted the rounding of long times

**Found by.** An independent test of the core, by a model.

**Symptom.** A time to save of 2,990 s was reported 7.8 s higher, although the manual promised a rounding to 1/2400 of a slot.

**Cause.** Above 3.4 slots, histograms have 128 bins for each power of two, which bounds their size. `journal/decisions/labels.md` says so, and the manual had lost that clause.

**Fix.** The figures are as designed. `docs/reference/results.md` says that such times are rounded up by less than 1%, and names the figures.

**Test and cost.** None, because only the manual changes. The finder's script expects the earlier sentence, and still exits with 1.
