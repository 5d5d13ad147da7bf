# Under `sampling`, a withheld payload can empty the next slot of three validators (open)

**Found by.** Fuzz seed 170143566.

**Symptom.** Slot 7 is empty with `shard-missing`. One of 3 validators is down, there are 40 builders, and each hop takes a third of the prevote deadline.

**Cause.** The builder of slot 6 sent only the next proposer its shard. W is 1, so that proposer's view was `timely` evidence, and it proposed `proven`.
It had not rebuilt the payload, and asked every builder to send the other validator its shard (A5). The first copy arrived 155.1 ms into the slot, against a prevote deadline of 150 ms.

**Attempt.** The proposer started its rebuild on any `late` observation instead of `late` evidence, which cannot form here. The seed still failed, so we did not keep the change.

**Test.** `withheld_payload_costs_no_slot_with_three_validators_and_forty_builders` is expected to fail.
