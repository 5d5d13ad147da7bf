# Coalitions

## Problem

Every fault acted alone. No scenario could produce the classic fork, so nothing showed that the checker finds one in a running cluster.

## Decisions

The design is that of 95f4fcf. The alternatives were not built.

| Question | Chosen | Not chosen |
|---|---|---|
| How does a scenario name a strategy? | Each is a kind of fault. Labels, attack targets, `probability` and `search` then work unchanged. | One kind with a `strategy` key needs a second registry. |
| How does a coalition win a slot? | Its builder bids the block's whole value, so the attack has a price in `profit`. | Dropping other bids works only under its own proposers. |
| How does a member sign for both sides? | It runs a second honest node without a disk. Only members of `fork` pass a partition. | Signing every statement gives the second side no blocks in the members' slots. |
| How does a clock drift? | By one step at the start of each slot | A clock rate would change every timer of both engines. |

No signing rule changed, so the exhaustive models did not either.

## The fuzzer

That commit's fuzzer excused some results of these faults, and drew only bandwidths that carry 16 payloads a slot. Neither was ported, and [one such draw fails](../bugs/tests/fuzz-downlink-below-one-payload.md).
Seeds 0 to 699 had one failure, in a new consistency condition: `withhold-payload` can release the rest after the slot, so a falsely accepted block can be proven.
