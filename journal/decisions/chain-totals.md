# A backlog and a growing penalty need totals along the chain

## Problem

Every draw of a builder was a function of the seed and the slot. The size of a block that drains a backlog depends on all earlier
outcomes, and so does a penalty that grows after no-ops. A builder that has just restarted with an empty disk must offer the same block as the others.

## Options

| Option | Result |
|---|---|
| Each builder sums over its chain | It would have to read the whole chain after every restart. Not built. |
| The totals are part of the execution state | It changes the state root, the snapshots and both backends, and validators could not check the totals. Not built. |
| The header has its own totals | `omit-proof` and a withholding builder rewrite a `proven` bid as a `noop` bid. They would need the parent's length, and the penalty's counter cannot be inverted where it stops at 0. Not built. |
| The header repeats its parent's totals and length | Chosen. The totals follow from the header alone for either outcome, so every forged bid stays valid without a change. |

The field takes no bytes while it is zero: an 8-byte marker precedes it otherwise. Default blocks thus keep their ids and sizes, and old stores need
no migration. The archive's compact encoding does not know the field, and stores such blocks whole, as it does any block that it cannot compact.
`model_digest` omits the empty cells of the new columns. Three built-in scenarios had the same digest before and after.

## Transactions

They arrive at equal intervals. Poisson arrivals would change the 4,800 of a slot by 1.4%, and their cumulative count would need a bridge to be
computed in constant time. Blocks include the oldest first, so the latencies follow from the rows, at a cost for each histogram bin and none for each transaction.
A test compares them with a queue of single transactions, and the backlog with the stationary distribution of a reflected random walk.

The first study used `prover-killer` for its no-ops. With 100 validators only a fifth of those blocks missed the deadline, so it now uses `withhold-proof`.

## Penalties

The counter is a gradient step toward a target rate, with a constant step. We could not open the paper of Mazorra et al., so we took only its two rates, and the rule is ours.
The long-run rate equals the target by construction, so the agreement of 0.107% with their 0.096% shows that the rule converges, and nothing more.
The volatility of `epbs` was chosen to give their 0.82%.

## The payload deadline

The checker compares each payload's arrival with it. One further change was necessary: a slot counted as complete (O5) once the payload had arrived at any time,
so a validator that was `late` only by this deadline would have demanded no evidence. The fuzzer's consistency check also had to learn the deadline; it failed 7 of 600 seeds before.

We expected the deadline to save slots. It saved none, because a late payload already costs only its own block. It does not shorten the free option either, since the proof is that option here.
