# A validator reported a late proof twice

**Found by.** An independent test of the verdicts, by a model. It is a regression of 00ef180.

**Symptom.** With a proof that one validator got early and the others at a `release_at` of 600%, the summary had 618 arrivals for 600 receivers. Its proof p99 was 7,232 ms instead of 1,211 ms.

**Cause.** A validator remembers a block that lacks a proof at the deadline, to report a proof that follows the block's pruning. It kept that entry when the proof arrived earlier, and so reported the next copy too.

**Fix.** The import of a proof removes the entry.

**Test.** `late_proof_is_reported_once_also_after_its_block_is_pruned` fails without the fix.

**Cost.** None.
