# Coalitions

All figures are from the virtual engine.

## Problem

Every fault acted alone. No scenario could make a builder attack only before a friendly proposer, and none could produce the classic fork.
So nothing showed that the checker finds one in a running cluster.

## Design

| Question | Chosen | Not chosen |
|---|---|---|
| How a scenario names a strategy | Each strategy is a kind of fault. Labels, attack targets, `probability`, `slotsim fault` and `search` then work unchanged. | One kind with a `strategy` key needs a second registry. |
| How a coalition wins a slot | Its builder bids the block's whole value, so the attack has a price in `profit`. | Dropping other bids works only under its own proposers, where it does that too. |
| How a member signs for both sides | It runs a second honest node without a disk, which proposes, relays and builds on the second side. | Signing every statement, as `equivocate` does, gives the second side no blocks in the members' slots. |
| How `bandwidth` slows a link | The engines use another topology while it lasts. | A queue in front of the link model would limit only uplinks, and TCP would not see it. |
| How a clock drifts | One step at the start of each slot. Its error against a continuous drift is at most one step. | A clock rate would change every timer of both engines. |

The alternatives were not built.

## The certificate that one validator holds

The first live test lost an honest proposer's slot with 2 of 7 validators in the coalition. The first 3,000 fuzz seeds had not shown that.

A Byzantine proposer shows its prevote certificate to its coalition and to one honest validator, which locks the block. The other honest validators are
then one short of a quorum for any block that does not extend it. The next proposer saw the block in observations, but asked only the relay
and the signers of the first aggregate that named it. Those were almost always members.

The table has the slots that honest proposers lost, in 300 slots with 1,000 validators, 333 members and seed 1. The first figure is for
random members, and the second for the fastest ones.

| Option | No added delay | 50 ms a hop | 100 ms a hop | Messages a slot without delay, random members |
|---|---|---|---|---|
| Fetch from the first aggregate's signers (0.3.0) | 97, 93 | 79, 93 | 66, 84 | 17,682 |
| Ask every signer of such observations, and pass the certificate to the builders (9b123ba) | 0, 0 | 0, 0 | 51, 57 | 14,039 |
| Each holder sends the certificate at the deadline, and the proposer passes it on (O7) | 0, 0 | 0, 0 | 0, 0 | 14,029 |

Asking takes six hops from the deadline to the bid, and sending takes three, which fits the delay bound. Asking would also let a false
observation cost the proposer one request for each claimed signer. O7 sends nothing while blocks get their vote certificates. It changes
no signing rule, so the exhaustive models are unchanged. The mutant `o7` fails its test.

Under `skip-absent` the proposer depends on the head (S2). A certificate that is released after the deadline can give two honest candidates different
heads, and both then propose. Making the later one yield would lose the slot whenever the earlier one learns of the head too, so this
remains a cost of that mode. The fuzzer requires only that no six slots in a row are lost in that combination.

## Other bugs that the fuzzer found

| Symptom | Cause |
|---|---|
| A validator never caught up after a `fork`. | An observation named a block that no source had. Each response repeated known blocks, which reset the count of failures, so that target blocked all later ones. One Byzantine validator could have done that to an honest node. |
| A successor was lost under `withhold-block` with `withhold-certificate`. | The proposer got the certificate by O7, lacked the block, and asked only members. It now asks each sender. That takes two more hops, which need not fit the delay bound. |
| The checker reported a rollback under `clock-drift` and `slow-disk`. | It took the first record after a vote for the unflushed one of V5. A late certificate of the previous block came between. |

## Mistakes in the attackers

| Symptom | Cause |
|---|---|
| `withhold-certificate` reported a miss: 4 votes instead of 3. It was first taken for a leak through sync. | The recipient was a relay, and the proposer still asked it to relay. |
| Two fuzz seeds reported a failed retrieval at a builder. | The builder was a member, and its first node ignored the second side. It now retrieves from both, so the checker needs no excuse for members. |
| The chain halted after `fork` with `invalid-proof`. | The twin had none of the builder's faults and published a valid proof, which the builder's bids then replaced. A twin now has the member's faults. |
| Four of the first 10,000 seeds reported failed retrievals under `bandwidth`. | The fuzzer drew limits down to 1 Mbit/s beside payloads of up to 2 MB. Overload excuses no failure, so the drawn limits now carry 16 payloads a slot. |
