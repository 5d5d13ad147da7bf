# A proposer sent no shard if only the withholder's bid had arrived

**Found by.** Fuzz seed 100100726.

**Symptom.** With 3 validators, one of them down, and 40 builders, a withheld payload emptied the next slot with `shard-missing`.

**Cause.** Under `full`, a proposer supplies no shards if its payload was early and every other bidder has it. No other bid had arrived yet, so that condition was trivially true.
Gossip had not reached the `late` validator, because the builders' requests filled the proposer's uplink.

**Fix.** The condition needs a `proven` bid of another builder, unless there is only one builder.

**Test.** The regression case `spread-presumed-without-bids`, which fails without the fix.

**Cost.** In such a slot the proposer sends the `late` validators shards that gossip may already have brought.
