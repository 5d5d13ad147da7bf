# A withheld payload halted the chain under the rules without evidence

**Found by.** An independent test of the protocol core, by a model.

**Symptom.** Under `view-merge-unsigned` or `frozen-only`, one withheld payload of the highest bidder stopped finality for ever. With the default shares it emptied slots until another builder won.

**Cause.** The proposer ranked all bids by value, and the withholder bid only `proven`. V3 made every validator refuse that block in every slot. Only `late` evidence could outrank such a bid, and these rules have none.

**Fix.** After a slot without a certified block these rules accept `noop` under any view, and `noop` needs no data. Builders now bid it too in such slots (A1).
The proposer ranks `proven` last unless it knows a source of the data (A2). A proposer without the payload does so already in the next slot. V2 is unchanged, so the published rule
still accepts a late proof. The fault is unchanged too: the withholder still bids `proven`.

We rejected a plain preference for `noop` after an empty slot, because every absent proposer would then drop a timely proof.

**Where else.** The fallback follows from a rule's `accepts_outcome` and evidence, so added rules get it. Half of the fuzzer's seeds now run a second time under a weaker rule.
The first version of that check required every slot of an interval to be proven, and 29 of about 1,500 seeds failed it. In 28 the no-op was the interval's last block, which the next faults decide. In one the
only member of a committee lied. The seven that we compared had the same rows before the fix. These rules do not promise to keep a timely proof, so the second run allows both cases.
Seeds 7000149 and 7000946 showed a third, which the fix introduced: an equivocating proposer signs the new `noop` bid after an empty slot, and these rules accept it. The second run allows that too.

**Test.** `withheld_payload_of_the_highest_bidder_costs_no_later_slot` and `withheld_payload_of_the_only_builder_costs_at_most_one_later_slot`. The mutants `a2-data-source` and `a1-fallback` fail them. The script passes.

**Cost.** Under the weaker rules, a second bid after an empty slot. A timely proof can become a no-op there if the proposer knows no source, or equivocates. Their results under withheld payloads change.
