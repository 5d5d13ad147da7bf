# The memory estimate left out large proofs

Found by an independent test of the operator's tools, by a model.

**Symptom.** With proofs of 4 MB and 100 validators the estimate was 717 MB, and the peak 1,398 MB.

**Fix.** Outside `whole` gossip, each node counts three proofs. The script now measures 1,431 MB against an estimate of 1,953 MB.

**Test.** `estimate_covers_the_measured_peak_with_large_proofs`. It was not run without the fix.

**Cost.** None.
