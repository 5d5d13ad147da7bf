# Strategies and baselines

## Problem

The protocol's page had 5,309 words and 55 rules. The rules for proposers and builders had grown by one case for each fuzz seed, and a researcher could not tell them from those that safety needs.
The same fixes had changed the baselines: the published rule gained a fallback to `noop`, and `whole` gossip was paced.

## The trait

| Option | Why, or why not |
|---|---|
| A trait inside the core, with access to the `Follower` | It would have been a small change, but a new strategy would have to know the core's buffers. |
| A second trait through which the strategy asks for each fact | It keeps the lazy evaluation, at the price of about 20 methods to read. |
| Plain structs of facts, in a crate that depends only on the types and the rules | Chosen. The proposer fills one struct for each parent, where it had repeated the same work for each bid. |

Only the last was built. A strategy has no state, so checkpoints need nothing from it. It returns the times at which its answer may change, because the two fixed timeouts would silently round a researcher's other wait.

`adaptive` is the earlier code. 122 stored fuzz cases under `view-merge`, `committee` and `frozen-only` gave 366 of 366 equal digests before and after the move. The 31 mutants whose text moved are still caught by the same tests.

## `simple`

It follows the prototype's second variant, without the fallback, the holding of bids, and the proposer's own shards. It has one addition: it stops assuming the data after a `proven` block has failed.
By reasoning, an evicted payload would otherwise halt `view-merge` for ever. The fuzzer runs a quarter of its cases under it, and requires the promises and progress after the faults. 1,500 new seeds passed.

All runs below have 1,000 validators.

| Comparison | `adaptive` | `simple` |
|---|---|---|
| The 64 points of the voting-rule study, one seed | | 57 have equal counts. |
| `frozen-only`, split 80%, at 50, 100 and 125 ms: timely proofs dropped in 200 slots | 0, 0, 0 | 18, 18, 27 |
| `frozen-only`, split 50%: no-ops | 8, 16, 13 | 31, 31, 36 |
| `view-merge`, split 50%, at 125 ms: no-ops | 0 | 6 |
| The published rule, one withheld payload of the highest bidder, three seeds | One no-op | A halt |

I had expected the study's figures for the published rule to change. None does, because its attacks empty no slot under that rule, so the fallback never applies.

## Unpaced gossip

`network.mesh.pace_forwards = false` leaves gossip messages out of the upload queue. It is a key and not a new default, because stored scenarios must keep their meaning.

| Run | Paced | Unpaced |
|---|---|---|
| 10 validators, 13 payloads of 2 MB released after the deadline: empty slots | 0 | 1 |
| `gossip-overload` with 2 MB and 300 kB under `view-merge`, three seeds: no-ops in 30 attacks | 14 | 8 |
| The same under the published rule with `simple` | 0 | 0 |

Pacing thus protects the next slot, and turns more of the attacker's own blocks into no-ops. Neither form loses a slot in the second experiment.

## The cases of `adaptive` in 0.6.0

The default keeps more honest blocks under attack, and has many more cases. `crates/protocol/strategy/src/adaptive/` states them, with one file for each of these additions.

**Estimates of the data.** Both outcomes have evidence if between W and Q validators report `timely`. A slow prover causes that, and so does a lying third beside
one slow validator. The proposer then chooses `proven` if it estimates that a quorum can get the shards and the proof by the prevote deadline. It judges by its own arrivals,
the observations, the other builders' bids and the uplinks. Otherwise the block becomes a no-op with the reason `data-uncertain`.

**Waits.** Despite `late` evidence, the proposer waits if one more bid or outstanding observations could still let `proven` win.

**Shards.** If no other builder can supply the missing shards, the proposer sends them itself.

**A fallback to `noop`.** Under the weaker voting rules, `late` evidence may never form. A builder that withholds its payload and always bids highest then halts
the chain, because validators refuse its `proven` bids (V3). After a slot without a block, `adaptive` builders therefore bid `noop` too if `proven` may fail. The proposer ranks
`proven` last if it knows no source of the data, and `noop` last if that would drop a timely proof.
