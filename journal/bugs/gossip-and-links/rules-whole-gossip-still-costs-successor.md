# Under `whole` gossip, a late large proof still cost slots in a small network

**Found by.** An independent test of the protocol's rules, by a model. The [first fix](known-whole-gossip-costs-successor.md) was incomplete.

**Symptom.** With 7 validators, ten 4 MB proofs that were released at 60% to 78% of their slots emptied three later slots.

**Cause.** Validators also send a proof outside gossip, to the next proposers and to their group. Those copies were neither paced nor counted, so evidence and blocks waited behind them.

**Fix.** They are paced like gossiped chunks (A6). The table has the empty slots of virtual runs with ten attacks each, in eight settings: 4 to 50 validators, 3 or 4 MB, and one with a delay of 4%.

| Direct copies | Runs | Empty slots |
|---|---|---|
| Neither paced nor counted | 48 | 23 |
| Only counted | 48 | 5 |
| Paced | 240 | 1 |

That one slot had [another cause](../restored-copies/proof-copies-delay-bids.md).

**Where else.** Copies to builders were already paced. The other gossip modes have priority queues.

**Tests.** `direct_copies_of_a_late_proof_cost_no_successor_under_whole_gossip`. Its scenario was run without the fix, but the test itself was not. The script passed in two of two live runs.

**Cost.** A direct copy that would wait for more than a slot is dropped.
