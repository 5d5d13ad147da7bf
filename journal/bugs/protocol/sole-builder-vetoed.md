# A lying third and a slow validator vetoed the block of a sole builder

**Found by.** A model's [review of loosened checks](../../decisions/loosened-checks.md), with fuzz seed 179330. Seed 50004347 is of the same kind.

**Symptom.** Nine of ten validators were `timely`, and the block became a no-op as `data-uncertain`.

**Cause.** Three liars and the slow validator formed `late` evidence, and the other six formed `timely` evidence. The next proposer was `timely`, but had the payload less than a delay bound
early. Without another builder's `proven` bid, A2 under `full` knew no source of shards, although that proposer held the payload and A5 would have sent them.

**Fix.** A `timely` proposer that holds the payload is a source if its uplink can deliver the shards, as it already was under `sampling`.

**Where else.** The condition also covers other builders that omit the proof. We first applied it only if all of them do. Seed 50012721, now the case `sole-proven-bid-vetoed`, has one `proven` bid among 40, which may be an accomplice's, so the proposer sends the shards then too.
Under `full` its estimate starts at the time of the proposal, and not at the end of A4's wait. The two exceptions in the manual remain.

**Test.** The case `sole-builder-vetoed` fails without the fix. Its mutant is `a2-own-shards`. The case `noop-bid-precedes-proven-bid` now passes under the mutant
`a4-timely-proposer`, which the same scenario with another seed, `noop-bid-arrives-first`, catches.

**Cost.** Such a proposer uploads the `late` validators' shards beside its block.
