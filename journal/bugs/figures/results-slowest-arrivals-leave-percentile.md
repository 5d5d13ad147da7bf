# The slowest proofs and payloads left the percentiles

**Found by.** An independent test of research results, by a model.

**Symptom.** With `slow-builder` in 20% of the slots, `proof_p99_ms` was 1,255 at a factor of 6 and 297 at 20, and `search` confirmed that 20 satisfies
`proof_p99_ms<900`. Under `sampling`, a payload that was released after the deadline improved `payload_p99_ms` in the same way.

**Cause.** The checker counted missing arrivals only for an item whose delay had a start. A proof that the next block cancels has none, and nor has a
withheld payload under `sampling`, or any withheld item that reaches no validator.

**Fix.** Arrivals are missing once the builder has reported the publication, or an overdue proof of a certified block. The delay columns are unchanged.
An item that is never released stays out of the percentiles, because `standard` would otherwise have no p99. [A later fix](results-late-release-leaves-percentile.md) covers a release after the row is final.

**Tests.** `overdue_proof_that_is_never_published_ranks_last` and `withheld_item_ranks_last_if_it_is_released`. Both fail without the fix.

**Cost.** More percentiles are empty. Under `sampling` that includes those of a payload that only some recipients get.
