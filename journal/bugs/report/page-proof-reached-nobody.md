# A proof that all validators received was said to have reached none

An independent test of the reports in a browser, by a model, found it. The page said so of an invalid proof and of a very late one. For the late one, `proof_received_count` was 0.

**Cause.** The count is of valid proofs, which the sentence did not say. A validator that had saved a block as a no-op no longer had it, and dropped its proof without a report.

**Fix.** The page and `explain` say that no validator obtained a valid proof. A validator keeps the last four blocks that lacked a proof at its deadline, and verifies and reports a late proof of one. Four suffice, because a row is final three slots after its save. The node neither stores nor forwards that proof, so no message or outcome changes.

**Where else.** Gossip drops the chunks of a large proof whose block is pruned. Such a proof is never assembled, and does not count. Nor does the proof of a pruned block that the validator first got after the deadline.

**Test.** The two proof tests in `browser/run-facts.test.mjs`. They fail with 0.4.0. The bug has no script.

**Cost.** One signature check for each such proof. The proof columns of those slots, the proof histogram and the digest change.
