# Economics

## The problem

A block's value was a positive constant and its bid was paid in any case, so withholding could never pay. Bids ignored the prover: with
`max-payload --slots 200 --set validators.count=100 --set 'builders.speeds=[0.1]'`, builder 0 won 89 blocks and proved none. Now all 200 are proven.

## How the value moves

| Option | Result |
|---|---|
| Geometric Brownian motion, as for a price | Not built. The value stays positive, and the bid is sunk, so withholding still never pays. |
| Withhold when the value falls below the bid | Not built. It would refund the bid, which the protocol does not. |
| Arithmetic Brownian motion | Chosen. A block of trades can lose money, and the exercise rate has a closed form that a test compares with. |

At the default volatility of 30% that rate is 0.003%. The published 0.8% and 6% need 50% and 77%. Those two values were solved from the
formula, so the study's agreement with the paper is a calibration and no evidence.

## How a builder knows its chance

| Option | Result |
|---|---|
| Count its own recent no-ops in the bidder | Not built. A restart loses the count. Winners would depend on earlier outcomes, so two runs that differ in one setting, or in the engine, would no longer be paired. |
| Read the faults of the coming slot | Not built. A fault aimed at one builder would never occur, because that builder would not win. |
| A function of its proving time and of the `slow-builder` faults of the three previous slots | Chosen. It has no state, and the bidder in the core is unchanged. |

Builders with equal speeds scale their bids by one factor, so the winner stays the same. In 2,000 slots of `standard` with 100 validators, every
builder, size, cost, fault and outcome equals that of 0.3.0. Bid values differ, and with them block ids and digests. The chance has a floor of
0.1%, because bids of zero would tie in a slot that nobody can prove.

## When a rational builder decides

It holds the proof and not the payload. A proof is small, so it can wait longer, and nobody else can prove the block. The wrapper reuses the
release of `withhold-proof`. The default time aims at nearly every validator, so that waiting causes no no-op by itself. In the 60,000
slots of the study, every no-op was an exercised option.

That default is cautious for large proofs. With 300 kB proofs and 1,000 validators it is 60% of the slot, and 300 of 300 blocks were proven.
We expected no-ops at 70%, but 100 of 100 blocks were proven, with only 389 to 746 timely validators. A builder that accepts split views
can therefore wait longer, and `economics.decision_time` exists to study that.

## Results

The checker replays `evidence.bin` without the scenario, and used to derive a block's value from the seed. A file's values cannot be derived,
so the recorder now writes each slot's values, penalty and options into the evidence. Earlier evidence has no such entry and keeps its values.
