# Under `whole` gossip, the estimated delivery of a proof had no latency

**Found by.** An independent test of the core, by a model.

**Symptom.** Rational builders released a proof of 9 kB 3 ms before the deadline, and lost all 40 blocks.

**Cause.** The only latency of a hop was that of slow start, which is 0 for a proof within the initial window.

**Fix.** [The measured decision time](figures-rational-decides-too-late.md) already covered runs with pilots. The estimate, which runs with a configured budget use, now has half a round trip for each hop.

**Cost.** None.

**Test.** `default_decision_time_lets_the_proof_reach_a_quorum` in `crates/virtual/tests/theory/rational.rs`. Its case with a configured budget was seen to fail without the fix.
