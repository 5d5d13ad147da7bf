# A withheld payload cost a slot beside false observers and a slow validator

**Found by.** Fuzz seeds 80129809 and 100018136.

**Symptom.** Under `sampling`, a slot was empty with `shard-missing`. W - 1 validators signed false observations, and one more was outside the delay bound, so the quorum needed a false observer.

**Cause.** The traces of both seeds show the same steps. No builder but the withholder had the payload, so the proposer sent the shards itself, and A5 named only the validators that had reported `late`.
The false observers had reported `timely` without a shard. They requested it themselves, and no answer arrived by the prevote deadline.

**Fix.** Such a proposer also sends the other validators their shards, if its uplink can deliver all N by the prevote deadline. It sends them after the block, so that the block does not wait behind them under `whole` gossip.

**Earlier attempts.** Validators asked the proposer before the builder, and then both at once. Each lost two slots in a run without a slow validator, so we reverted them.

**Where else.** Under `full`, gossip brings a false observer the payload, and none of 962 random runs with withheld payloads had a slot with `shard-missing`.
By reasoning, the slot can still be lost if the proposer's uplink is too slow for N shards, or if it leaves the shards to builders and a false observer asks only withholders. We have no seed of either kind.

**Test.** The regression cases `false-observers-lack-shards`, which was expected to fail, and `false-observers-request-shards-late`. Both fail without the fix, which is the mutant `a5-remaining-shards`.
Later the mutant passed the second case, probably because the draws of peers had changed. It also passed about 700 other seeds of that case, and 300 variants with one `withhold-payload` fault in many slots and no `release_at`.
Repeating both of the case's `withhold-payload` faults in six slots catches it under seed 687, which is the case `false-observers-repeated-withholding`. The second case remains, unchanged.

**Cost.** Up to three times the payload on that proposer's uplink, instead of two. In 2,884 random runs with withheld payloads under `sampling`, beside false observers, crashes or loss, the traffic of 561 changed.
No run gained or lost an empty slot. Two runs had one more no-op, each of a withheld payload, and one run had one fewer.
