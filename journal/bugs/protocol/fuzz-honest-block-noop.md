# An early honest block became a no-op

**Found by.** An independent test with new fuzz seeds, by a model.

**Symptom.** Seeds 9074340 and 9104871 had `data-uncertain`, and 9011360 had `payload-missing`.

**Cause.** In the first two, a lying third and a slow validator had formed `late` evidence. The proposer was `timely`, but its payload was less than a delay bound early.
The bids arrived after the slot's start, and a builder's small `noop` bid overtook its `proven` bid by 0.1 or 0.2 ms. The proposer took it at once.

**Fix.** A `timely` proposer with `timely` evidence waits for a `proven` bid until A4's first timeout, as it already did under `sampling`. Seed 9011360 passed with the
[unreleased fixes](../../decisions/unreleased-fixes.md), and was not traced.

**Where else.** A proposer that is itself the slow validator had no way to choose `proven`. From the unreleased work we took two rules: N/2 `timely` observers replace its own
arrival, and under `full` so do Q - 1 with half of the bidders. Both apply only in the slot after the parent.

**Tests.** The case `noop-bid-precedes-proven-bid` fails on 0.4.0. The two tests `forwarding::proposer_without_the_data_*`
cover the slow proposer. The mutants are `a4-timely-proposer`, `a2-relayed-proof`, `a2-own-view`, `a2-half-timely` and `a2-half-bidders`. The script passes.

**Cost.** If both outcomes have evidence and the block becomes a no-op, a `timely` proposer now proposes up to 75 ms later.
