# `split-view` leaked through a gossip mesh

**Found by.** An independent test of research results, by a model.

**Symptom.** With 300 kB proofs under `whole` gossip, 62 of 100 validators were timely instead of 20.

**Cause.** The attack relied on the wait before a recipient forwards a proof. A mesh has no such wait.

**Fix.** Without an explicit `margin`, each copy is timed by its recipient's latency, jitter and clock skew. A smaller common margin was
tried first: only 14 ms hit the target, 10 ms gave 18 or 19, and 18 ms gave up to 21. Allowing for the maximum skew instead of each clock's
own gave up to 22. The final timing hit the target in 32 of 32 attacks on the default network, with 100 and 600 validators. **One case stays
open:** on the `lan` profile all validators become timely, unless `clock_skew` is 0. A recipient whose clock is ahead must have the proof up
to 4 ms before the deadline of one that is behind, and that mesh needs less, so no timing by the builder can help. The summary reports the
miss. The similar leak under `segmented` on `lan` is unchanged.

Common margins of 0.001, 0.5, 1, 2 and 3 ms on `lan` gave 37, 53, 61, 84 and 100 timely validators instead of 20.

The same cause adds one validator on `global`, in 5 of 80 random scenarios, all with 20 kB proofs and at least 100 validators. In one trace a
hop took 1.9 ms between two validators whose deadlines were 3.5 ms apart. Without skew, 3 of their 61 misses remain, and without jitter too, none.
No fix is possible in the builder, because the recipients are honest and forward the proof. The manual states the condition.

**Tests.** `split_view_does_not_leak_through_a_mesh`. Its variant for `lan` and `split_view_does_not_leak_to_a_near_mesh_peer_whose_clock_is_behind`
are expected to fail. The finder's script passes.

**Cost.** None.

**Later.** What stayed open here is [a confirmed limit or finding](../../decisions/limits-and-findings.md), and a passing test asserts it.
