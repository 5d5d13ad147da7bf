# Wider draws of the fuzzer

## Problem

Independent tests of 0.6.0 found bugs in kinds of case that the generator never drew: hundreds of validators, stakes at the fault limit, faults on the relays, rational builders under faults,
and Byzantine validators that change. The live cases had no client and no Ctrl-C, and one aborted seed ended a batch.

## Changes

| Draw | Share of the seeds |
|---|---|
| 300 to 1,000 validators | 1 in 400 |
| Faulty sets that fill the tolerated stake, instead of a count that is tolerable whichever validators it has | All. With equal stakes the draws are unchanged. |
| A few validators with most of the stake | A quarter of the cases with stakes |
| Faults on the fastest validators, or on the smallest | 20% and 10% |
| Mixed strategies whose rational builders release early, with every check | 12% |
| Mixed strategies whose rational builders withhold about one proof in eight | 6% |
| A third that forwards nothing, alone or beside attacks inside the bound | About 3%, and a quarter of those attacks by validators |
| Other Byzantine validators in the next phase, or a second coalition five slots later | Half of the cases with several phases, and 30% of the coalitions |

## What the new cases may not require

The first 8,000 seeds had 14 failures. Five were [a bug](../bugs/protocol/fuzz-no-forward-delays-payload.md). The other nine were mistakes of the new draws, whose cases left the fault model or required too much. We traced seven of them.

- A validator commits the faults of the slot on its own clock. After a step of many slots, the Byzantine validators of two phases were faulty together. A case therefore has either long steps or a changing set.
- A rational builder that releases at the last moment has no early proof, and splits the views also in the extra slots. With such builders, a slot needs only a block, and the case is not repeated under a weaker rule.
  The strategies are drawn independently of the faults, so every other check keeps 94% of its cases. The 6% also skip the check that every validator votes again, and the
  progress of `simple`, as a second reader noted.
- A side of a partition was empty if one validator held two thirds of the stake.

Two later seeds, 500414 and 502362, left the fault model because their large stakes are rounded. The generator now counts the rounded units.

## Not drawn

Stakes on loaded links, lasting overload, speedups near 1 with payloads of 8 to 16 MB, and clock drift beside a lost disk. An independent test found two regressions with the third of these.

## Tests

`draws.rs` requires each new kind among 4,000 seeds, and was not run against the old generator, which has none of them. `killed_fuzzer_names_its_running_seeds` ran a million seeds until the first kill. A batch now
continues, so it runs 20, and also requires the final count. Its command was seen to print no count before the fix.
