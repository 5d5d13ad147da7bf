# A withheld proof costs a slot beside false observers and a slow validator (open)

**Found by.** Fuzz seed 100102746.

**Symptom.** Slot 16 is empty with `outcome-rejected`. Thirteen of 40 validators sign false observations and one more is outside the delay bound, so only 26 are honest and connected, against a quorum of 27.

**Cause.** The builder split the views, so that neither outcome had evidence when the proposer's wait ended (A4). It proposed `noop` 4.5 ms into the slot, and `late` evidence formed at 5.2 ms.

**Attempt.** The proposer sent its block again once it had evidence for either outcome, as O6 does for `proven`. The seed passed, but its shrunk case still lost the slot.
We reverted the change, because it adds a broadcast under every rule that has evidence and does not remove the failure.

**Test.** `withheld_proof_costs_no_slot_beside_false_observers_and_a_slow_validator` is expected to fail.

Seed 190107041 has the same faults of validators and the cause `evidence-late`, with a withheld payload under `sampling`. It was not traced further.
`withheld_payload_costs_no_slot_beside_false_observers_and_a_slow_validator` is expected to fail.

**Later.** What stayed open here is [a confirmed limit or finding](../../decisions/limits-and-findings.md), and a passing test asserts it.
