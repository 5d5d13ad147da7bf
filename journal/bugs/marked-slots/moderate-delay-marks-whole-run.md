# One kill under a moderate `delay` marked the whole run

**Found by.** An independent test of recent fixes, by a model. It is a regression of [the marks for proof relays](proof-relays-unmarked-under-delay.md).

**Symptom.** Under a `delay` of 150 ms with a prover of 10 ms, one SIGKILL marked 594 of 600 slots, and the run exited with 3. No outcome had changed.

**Cause.** The rule reused the margin for another proposer, which adds two hops to the last arrival of the proof or the payload. Each marked slot then marked the next.

**Fix.** The two hops count from the proof's release, as the path through another relay does. The payload does not count.

**Test.** `early_proof_is_marked_under_a_delay_only_if_two_hops_reach_the_deadline`.

**Cost.** None is known. A `delay` under which two hops from each release reach the deadline is still marked to its end.
