# One equivocating proposer made a run of 2,100 validators a hundred times slower

**Found by.** An independent test of the model's features, by a model.

**How it showed.** 13 slots took 85 CPU seconds instead of 0.8.

**Cause.** The proposer chose disjoint parts anew for every aggregate that arrived, over all relays, although neither block could get a quorum.

**Fix.** The parts wait until the union of their signers is a quorum, and then enter the tally in their order. Certificates form at the same inputs as before.

**Tests.** `parts_are_merged_only_once_their_signers_are_a_quorum` in `equivocate.rs`. It tests the new type, so it could not run against the old code; the finder's script showed the bug there and passes now.
