# A `late` proposer lacks the shard for its own `proven` block (open)

**Found by.** Fuzz seed 110167139.

**Symptom.** Under `committee`, with 3 validators, one of them down, and 40 builders, a withheld 2 MB payload empties slot 18 with `shard-missing`.

**Cause.** The quorum needs the proposer, which is `late`. It has `timely` evidence, so it takes the only `proven` bid, the withholder's, when its wait ends at 117 ms (A4).
The payload reaches it 590 ms into the slot, and the prevote deadline is at 468 ms.

**Attempt.** None.

**Test.** `withheld_payload_empties_no_slot_of_a_late_proposer` is expected to fail.
