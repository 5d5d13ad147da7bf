# Under `sampling`, a withholding builder and a lying third cost the next slot

**Found by.** An independent test of the limits that the manual admitted, by a model. The [unreleased work](../../decisions/unreleased-fixes.md) had two further cases.

**Symptom.** With 2 MB payloads, ten validators and 100 ms a hop, 13 of 100 attacks lost the successor as `parent-shard-late`.

**Causes and fixes.**

| Cause | Fix | Lost slots, seeds 17, 18 and 175 |
|---|---|---|
| The liars made the evidence conclusive, so the proposer asked no builder for the missing shards. | It asks all builders unless every bidder offers `proven` (A5). | 0, 2, 7 |
| The builders rebuilt the payload too late, because each holder served 39 of them from just before the deadline. | They [ask earlier](fuzz-honest-slot-lost.md) (A6). | 0, 0, 0 |
| After two attacks in a row, a holder's upload queue was full of the previous slot's shards. | A shard of the current slot removes those. | 0, 0, 0 |

Seeds 1 to 12 lose no slot either, also if the payload is released at 600 ms.

**Where else.** Under `full`, a validator derives its shard from the gossiped payload.

**Tests.** `withholding_builder_and_a_lying_third_cost_no_successor_under_sampling` and `builders_push_shards_despite_conclusive_evidence`. The cases `conclusive-evidence-of-liars`,
`large-shards-arrive-late` and `stale-shards-fill-upload-queue` fail on 0.4.0. The mutants are `a5-conclusive` and `a6-stale-shards`. The script passes.

**Cost.** After a withheld payload, a `late` validator can get its shard from every builder.
