# Early samples and a colluding bidder emptied the next slot

**Found by.** Fuzz seed 300001311.

**Symptom.** Under `sampling`, a builder released 5 shards where W is 6. The next proposer had both kinds of evidence, chose `proven`, and lost its slot with `shard-missing`.

**Cause.** There were two.

1. A2 trusted another builder's `proven` bid if the proposer's samples had been early. But the withholder can answer exactly those samples, and the other builder can collude.
2. No built-in fault colludes on purpose. Here an equivocating proposer had signed the blocks of two builders, whose empty payloads have one id. Each withheld that
   payload as its own. The case `foreign-payload-withheld` failed for the same reason, without any honest builder, once the modelled backend also gave empty payloads one id.

**Fix.** That condition of A2 now needs the proposer's own rebuild, and the proposer rebuilds whether or not another builder has bid. That alone took the failures among
201 seeds of the case from 30 to 0. A faulty builder also stops withholding once another builder's block of its slot is certified.

**Still trusted.** A2 also chooses `proven` if every other builder that has bid offers it. An honest builder's timely `noop` bid prevents that.

**Tests.** `early_samples_and_a_colluding_bidder_cost_no_successor` catches the mutant `a2-early-samples`. `foreign-payload-withheld` is unchanged and covers the second cause.
The shrunk seed is `accomplice-bids-proven`.
