# Half of a group lacked a large proof, and the builder did not answer

**Found by.** The fuzzer, in seed 4006785.

**Symptom.** An honest block with a proof of 20 kB became a no-op with the reason `split-view`.

**Cause.** In a group of four, one proof relay acknowledged and did not forward, and the other was outside the delay bound. The two honest members asked the builder (F8).
It did not answer, for two reasons, and their requests to other validators took four hops.

- The builder was `rational`, and dropped its retries before the release. The broadcast nevertheless counted the group as addressed directly, and so recorded no acknowledgement, which F8 needs.
- F8 needs queries from over half of the group's backup relays. It counted the relay that had acknowledged, which has the proof and so never asks.

**Fix.** The builder records each group's first acknowledgement in any case. That relay counts only if it asks.

**Tests.** `builder_answers_the_half_of_a_group_that_lacks_a_large_proof` fails without the second change, and the case `acknowledging-relay-blocks-backup-relays` without the first.
The case `crashes-delay-proof` no longer needs F3, so `group_without_the_proof_gets_it_from_the_next_group` catches the mutant `f3-next-group`.

**Cost.** The builder can send its copies of a large proof after one query fewer, and also to a group whose direct copies are still on their way.
