# With 4 MB proofs, `whole` gossip and packet loss, most slots are empty

**Found by.** An independent test of the protocol, by a model.

**Lead.** With exactly Q validators up, most slots are empty, and a check can stay incomplete. The table has the slots without a saved block.

| Run | 10 validators, 0.1% loss, 40 slots | 4 validators, 0.5% loss, 90 slots |
|---|---|---|
| 0.4.0 | 29 | 86 |
| d7211fa | 27 | 87 |
| Now | 28 | 77 |
| Now, without packet loss | 14 | 28 |
| Now, with packet loss under `bbr` | 14 | 28 |
| Slots whose proposer is down | 14 | 26 |

**It is the modelled overload, and no bug.** Under `reno`, loss limits a connection's rate, and under `whole` a block waits behind the proof on its connection. With exactly Q validators up, one slow connection
loses the slot. `bbr` does not slow down after a loss, and loses no more slots than a run without loss. Both summaries name the overload and the delays beyond the bound.

Neither run has an incomplete check now. The second is under `view-merge-unsigned`, and reports the late proofs that this rule accepts.
