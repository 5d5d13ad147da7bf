# Outcomes under equivocation differed between runs

**Found by.** An independent test of client histories under failures, by a model.

**Symptom.** With equivocating proposers, 3 to 5 of 120 outcomes differed between the engines, and between two live runs.

**Cause.** The faulty proposer kept one running sum, and discarded any aggregate that shared a signer with it. Whether an accomplice's
direct copy or its relay's aggregate came first decided the certificate.

**Fix.** It uses the honest proposer's `Tally`, which chooses among overlapping parts. A tie between conflicting bids goes by the builder,
not by the order of arrival.

**Tests.** `equivocating_proposer_takes_an_aggregate_that_overlaps_a_direct_copy`. The finder's script passes five times.

**Cost.** None.
