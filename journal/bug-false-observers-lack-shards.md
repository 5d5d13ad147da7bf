# A withheld payload costs a slot beside false observers and a slow validator (open)

**Found by.** Fuzz seed 80129809. Two of 400 other seeds of that scenario fail in the same slot.

**Symptom.** Under `sampling`, slot 23 is empty with `shard-missing`. Three of ten validators sign false observations, and a fourth is outside the delay bound, so only six are honest and connected, against a quorum of seven.

**Cause.** The proposer proved a parent whose builder had withheld shards, and A5 supplies only the validators that reported `late`. The quorum also needed a false observer, and those had reported `timely` without a shard.
Under V3 they first ask the block's builder, which was the withholder again.

**What we tried.** Validators asked the proposer first if the block and its parent had the same builder. All three seeds then passed.
In 297 random runs with a withholder and false observers, empty slots fell from 99 to 86, but one run that had lost no slot lost two, and no validator was slow in it.
In 303 runs with loss, crashes or partitions they rose from 1,707 to 1,711. We reverted the change, because it adds lost slots where a quorum is honest.

We also tried a request to both at once. It passed the three seeds and lowered the empty slots of 601 such attacks from 178 to 165, but the same run lost two slots, so we reverted it too.

**Test.** `withheld_payload_costs_no_slot_beside_false_observers_and_a_slow_validator` is expected to fail.
