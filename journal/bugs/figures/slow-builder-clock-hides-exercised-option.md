# A slow builder clock hid an exercised option

**Found by.** An independent test of the corrected figures, by a model.

**Symptom.** With the deadline at 95% and the builders' clocks 10% behind, all ten withheld proofs had `option_exercised = false` and the reason `proof-late`.

**Cause.** A builder reports each block without a proof as overdue at its next deadline timer, which here was that of the previous slot.
[An earlier fix](option-exercised-without-a-proof.md) trusted that report.

**Fix.** The recording counts the provers that ended after the deadline in true time. A proof that was complete by then counts whatever the builder reported.
If the report was for the previous slot, the reason is then `proof-missing`. A proof without such a report still counts, because all clocks can be behind together.

**Cost.** Two counters, which only slots with a late prover store. Rows of a virtual run of 0.6.0 keep the reason `proof-late`.

**Test.** `slow_clocks_hide_no_exercised_option`.
It was seen to fail without the fix.
