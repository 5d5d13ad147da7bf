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

**Tests.** `split_view_does_not_leak_through_a_mesh`, and its variant for `lan`, which is expected to fail. The finder's script passes.

**Cost.** None.
