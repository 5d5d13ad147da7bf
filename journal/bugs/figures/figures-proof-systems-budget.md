# The proving budget was wrong for unequal proof systems

**Found by.** An independent test of research results, by a model.

**Symptom.** Listing an optional slow system first raised the no-ops of `fit-deadline` builders from 0% to 81%. Other systems got bids of 15% for blocks that were all proven.

**Cause.** The pilots gave every system the same proving time, so they measured the delivery of the first listed proofs. In the run, the k fastest systems make the proof, and leave at different times.

**Fix.** A pilot keeps each slot's drawn factors, divided by that of the system that completes the proof. The draws also depended on the order of the list. They now follow the order of the names, and of two systems that finish together the smaller proof leaves first.

**Cost.** Bids change wherever there are several systems. Systems with a `cost_sigma` whose names are not in alphabetical order get other draws.

**Test.** `order_of_proof_systems_changes_no_result` in `crates/virtual/tests/theory/invariance.rs`, and `chances_match_outcomes_with_unequal_proof_systems` in `bids.rs`. They were seen to fail without the fix.
