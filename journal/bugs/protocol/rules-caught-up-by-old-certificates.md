# Old certificates made a wiped node with a slow clock caught up

**Found by.** The model that fixed [the first rollback of this kind](../clocks/history-caught-up-rollback-slow-clock.md), with a directed test.

**Symptom.** A validator had reported slot 28. It restarted with an empty disk and a clock 20 slots behind, received delayed messages, and reached only a peer whose chain was old too. It then reported `is_caught_up` below slot 28.

**Cause.** Nothing but the clock showed that a certificate was recent. With a delay as long as the clock's lag, no rule that only listens can tell the two apart.

**Fix.** A restarted node asks the validators for the certificates of their heads, and is caught up only once its tip has reached those of Q responses (R3). Q validators had locked every tip that it reported, and two quorums share a validator that is not faulty.
A response repeats the clock reading of the start that requested it, so a delayed response to an earlier start does not count. Certificates are verified, so a liar cannot raise the bound. This replaces the wait for fetched certificates.
Only the status waits for the responses. Voting resumes as before.

We did not ask every validator among more than 64, because a `resume` of 1,000 would send two million messages. There a node needs two thirds of a seeded sample of 64. If a third of the validators have an old chain, the binomial probability of 43 of them in a sample is 3 in 100 million.

**Where else.** Builders and `ready` share the code. Two starts with the same clock reading, to the nanosecond, cannot be told apart, because the core has no random source. R1 still needs the clock to keep a wiped validator from signing twice. For these reasons and for the sample, the fault model keeps its condition on clocks.

**Test.** `wiped_node_with_a_slow_clock_is_not_caught_up_by_old_certificates`, which was expected to fail, three new tests beside it, and the exhaustive model `catch_up`. The mutants are `r3-highest-head`, `r3-head-count`, `r3-earlier-start` and `r3-sample-growth`.
The new condition also prevents the rollback by which the mutant `r1-caught-up` was caught. That mutant has another test now, and `r3-caught-up` removes both conditions.

**Cost.** Up to 64 small requests and responses for each restart, and again in each slot in which too few respond. A node that receives but cannot send is no longer caught up. Above 64 validators with a third down, the status can follow up to two slots later. Digests of runs with restarts change.
