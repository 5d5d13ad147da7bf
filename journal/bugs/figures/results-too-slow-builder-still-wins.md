# A builder that was far too slow still won

**Found by.** An independent test of research results, by a model.

**Symptom.** Under `announced` gossip with 1 MB proofs, a builder of speed 0.3 won 40% of the slots, all no-ops.

**Cause.** The estimate of a proof's delivery charged a whole transfer for every hop, although chunks are forwarded at once. No builder then
expected to be on time, and the common floor of 0.1% discarded their order.

**Fix.** The floor is proportional to a builder's speed relative to the fastest, so the order survives any error of the estimate. Under
`announced` the estimate is one transfer plus three round trips a hop. With 100 validators, the highest p99 delivery in 12 slots was 80, 178
and 211 ms for proofs of 20 kB, 300 kB and 1 MB, against earlier estimates of 47, 254 and 552 ms. The first was too low, and rational
builders lost 2 to 7 of 12 blocks with 30 to 400 validators. Under `whole` the estimate is unchanged: it was 0.6 to 2.2 times the measured
delivery, and no block was lost.

**Tests.** A case of `builder_that_cannot_prove_in_time_wins_only_if_it_is_naive_or_no_other_can`, and
`proving_budget_under_announced_gossip_covers_the_measured_delivery`. The expected bid of a builder that is 20 times too slow changed from
0.1% to 0.005%. The finder's script passes.

**Cost.** None.
