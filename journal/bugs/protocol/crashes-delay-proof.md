# Two failed relays kept a proof from their group until after the deadline

**Found by.** Fuzz seed 190114429 of version 0.5.0.

**Symptom.** Three of 12 validators crash in slots 2 and 3. The proof of slot 3 is released at 172 ms, but two validators get it at about 980 ms, after the deadline of 780 ms.
The committee needs 10 of its 10 members, so the honest block becomes a no-op.

**Cause.** One proof relay of their group was down. The other acknowledged the proof at 189 ms and crashed at 216 ms, while its copies were still in flight.
The acknowledgement ended the builder's retries. A block's broadcast notices this by the missing prevotes, but nothing answers a proof, and validators asked for one only
after the deadline. We had blamed `relay_count = 1`, but the shrunk case does not set it.

| Option | Result |
|---|---|
| Send F3's standing query one delay bound before the deadline | Not built. Every proof that is released later would reach each validator twice more, and a `split-view` would leak to the neighbours of its recipients. |
| Ask the two next validators then, without a standing query | Not built. They can be down, or in the same group. |
| **Ask the next group's proof relays then, without a standing query** | Chosen. It uses the timer of O5, and costs two small messages a validator in slots whose proof is still missing. |

In our first version, the early query still stood if the next proposer sent or received it (F5). One validator too many was then timely in a `split-view`.
Gossiped proofs have their own repair, so they get no such query. Of 2,000 other seeds of the case, 2 failed before and none does now.

**Test.** The case `crashes-delay-proof` is unchanged, and must now pass. It catches the mutant `f3-next-group`.

**A replaced test.** `withheld_proof_empties_the_next_slot_without_an_honest_quorum_inside_the_bound` required its one seed to lose a slot, which it no longer does.
The limit remains: 20 of 200 other seeds lost the slot before, and 21 do now. The test still checks the promises and both controls for that seed, and then tries further
seeds until one loses the slot.
