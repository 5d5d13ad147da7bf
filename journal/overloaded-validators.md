# Honest blocks beside slow and overloaded validators

[The first fixes](honest-blocks.md) left three kinds of wrong outcome, and an exemption in the fuzzer that hid a fourth. All figures are from the
virtual engine, before `cubic` became the default.

## The slow proposer

We had argued that a proposer without the data cannot choose `proven`, because the liars may abstain. Every other proposer already takes that
risk, since its quorum needs the same slow validator. The slow proposer also has the same observations, bids and relay queries.

| Option | Verdict |
|---|---|
| Treat Q - 1 `timely` observers as conclusive in both availability modes | Only under `full`. Under `sampling`, W - 1 of them may lie, which leaves W - 1 shards. |
| Ask the builders to send the proof with the shards | Not built. The relays' estimate (F5) already shows who can have it. |
| Let N/2 `timely` observers replace the proposer's own arrival | Chosen. It also covers several slow validators. |

The rule for Q - 1 first ignored the bids. At N = 4 a liar and one served validator met it, and the slot was lost. It now needs `proven` from half of the other bidders.

In 60 runs of 120 slots with 7 to 200 validators, 2 to 40 builders and proofs of 256 B to 1 MB, no-ops fell from 201 to 0. In 20 of those runs,
before and after, a client's retrieval at the slow validator fails, because that link is slower than the payload stream.

In a copy of the exhaustive model, every such choice loses its slot. The five scenarios of the [earlier table](honest-blocks.md#the-model) have no violation and the
same numbers of states. We expected a halt without the limit to one slot. At N = 4 there is none, so the limit only bounds the lost slots.

## Conclusive evidence under `sampling`

Four validators had shards, and three liars made their evidence conclusive. The proposer therefore asked no builder for shards. The three `late`
validators each asked 2 of 39 builders, of which only 10 to 14 had rebuilt the payload in time to bid. The proposer now asks all builders unless every bidder offers
`proven`. Of 900 cases around that one, 4 failed before and 1 after. In that one, shards of 667 kB need slow start on both of their hops.

## More builders than validators

The fuzzer reached this in 2 of 30,000 seeds, so we drew 600 cases with 3 to 7 validators, 40 builders and 2 MB payloads, half of them withheld.

| State | Failed cases |
|---|---|
| Before | 74 |
| Paced chunks, builders that query builders, and a download timeout that follows the round trip | 36 |
| A mesh among builders, and 3 builders in a validator's mesh | 12 |
| Samples count toward the paced uplink | 4 |
| The last state without the paced chunks; the queries; the timeout | 6; 9; 9 |
| The last state without any rule for a majority of builders | 56 |

The 4 cases have 3 validators under `sampling`, where a shard is the whole payload. One validator then owes 39 builders 78 MB, and its uplink carries 75 MB a slot.

We also let such builders skip the fetch of A1 while gossip was running. It changed no count, and was removed. Sending the payload from the publisher to every
builder was not built, because each would push it on to the validators.

## The fuzzer's exemption

Under `whole` gossip, any delay above the bound excused that slot and the next, including the payload delay that the attack itself had caused. Without the exemption,
6 more of 2,500 cases with 2 MB payloads failed. In two of them no hop was delayed, and payloads took a sixth of the bound: a builder released its payload after the
deadline, and the next block waited behind the forwards.

| Option | Verdict |
|---|---|
| A queue of their own for control messages | Not built. Sharing the queue is what `whole` models. |
| Do not forward a late payload | Not built. `late` validators and builders need it for `proven`. |
| Pace the forwards that would run into the deadline | Chosen. Of 200 cases with 10 to 40 validators and a late release, 22 failed before and none after. |

With all changes, none of 7,930 cases with 2 MB payloads needs an exemption. The one that remains requires the same late block or evidence in the run without attacks.

## The availability study

Payloads of 2 MB that are released 60 ms before the deadline were proven in 1% of the slots in 0.3.0, and in 66% afterwards. In three paired runs the `timely`
counts are nearly equal. Version 0.3.0 made every block with W to Q - 1 of them a no-op, and A2 now proves those. Of 240 slots in 12 seeds, all 178 with at least W
were proven, and none of the other 62. That is the intended rule, and the study now says so.
