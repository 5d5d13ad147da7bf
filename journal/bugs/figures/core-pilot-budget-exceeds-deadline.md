# With late whole payloads, the proving budget was the whole slot

**Found by.** An independent test of the core, by a model.

**Symptom.** `fit-deadline` builders fitted every block to a time after the deadline, and lost all 60, although their shrunk payloads were early.

**Cause.** The pilots used whole payloads. A slot with a late payload says nothing about the proof, and repeated the previous outcome, which started as proven.

**Fix.** A payload that is usually late is replaced in those pilots by the part that can be proven at the tested time, or by a smaller one. A slot that says nothing never counts as proven after the deadline.

**Cost.** None.

**Test.** `builders_fit_their_blocks_before_the_deadline_if_whole_payloads_are_late` in `crates/virtual/tests/theory/bids.rs`. It was seen to fail without the fix.
