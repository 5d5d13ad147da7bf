# Under `sampling`, a withheld payload emptied the next slot of three validators

**Found by.** Fuzz seed 170143566 of version 0.5.0.

**Symptom.** Slot 7 is empty with `shard-missing`. One of 3 validators is down, there are 40 builders, and each hop takes a third of the prevote deadline.

**Cause.** The builder of slot 6 sent only one validator its shard. W is 1, so that view was `timely` evidence, and no `late` evidence could form. The other validator
therefore needed its shard, and two things kept it away.

1. The holder sends all 40 builders its shard of 2 MB (A6), which takes longer than a slot. Its pacing left out the packet headers, except under `whole` gossip.
   That excess of 3.6% accumulated over the slots, until each shard waited 400 ms in the link's queue and some were dropped.
2. The late validator asked two builders (A5), and only a minority of the builders had been served by then.

The first trace had stopped at a copy that missed the prevote deadline by 5 ms, and three of our attempts only moved requests earlier. They gained little,
because of the queue. We found it by listing when each of the holder's shards was sent and received.

The table gives the lost slots in 48 attacks on such a cluster, and the failures of the fuzz case among 41 runs with other seeds.

| Change | Alone | With the headers counted |
|---|---|---|
| None | 17, 12 | 12, 3 |
| The proposer sends the evidence to `late` validators, as under `full` | no gain | 14, 3 |
| The proposer asks the builders for the shards when the evidence forms | a third to a half fewer | 1, 0 |
| The validator asks 13 builders | 13, 7 | 4, 0 |
| **The validator asks the other validators, as builders do** | 11, 2 | **0, 0** |

**Fix.** Pacing counts the headers in every gossip mode. If builders outnumber validators, A6's rebuild also applies to a validator without its shard. That at most doubles
A6's requests. With 4, 6 and 9 validators the same attack had cost no slot.

**Tests.** `withheld_payload_costs_no_slot_with_three_validators_and_forty_builders` has the original seed and seed 1, and must now pass. Two more seeds of the case
catch the mutants `a6-packet-headers` and `a6-validator-rebuild`.
