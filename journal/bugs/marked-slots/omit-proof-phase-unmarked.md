# A kill under `omit-proof` changed every later unmarked slot of the fault

**Found by.** An independent test of the marks of unplanned failures, by a model.

**Symptom.** Under `view-merge-unsigned` with `omit-proof` in slots 4 to 26, killing the proposer of slot 8 marked slots 7 to 10 and changed slots 11 to 26.

**Cause.** Under the weaker rules, no-ops and empty slots alternate, and a failure shifts the phase. The marks ended with the node's recovery.

**Fix.** If `omit-proof` applies after a marked block, the marks last until a slot without that fault is saved on time.

**Test.** `omit_proof_is_marked_only_after_a_marked_block`.

**Cost.** The rest of the fault is marked under the weaker rules, even if the phase is unchanged.

**Regression.** The first fix applied to `view-merge` too, where the chain stalls in both runs. The script of `history-builder-exit-marks-33-slots` then showed its bug again.
The two tests of these marks had used the default rule, and now use `frozen-only` with the same expectations. `stall_under_omit_proof_extends_no_marks_under_view_merge` covers the default.
