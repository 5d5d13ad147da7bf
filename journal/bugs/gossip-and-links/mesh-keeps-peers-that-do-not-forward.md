# A mesh lost some honest blocks if nine validators in ten did not forward

**Found by.** A model, while it tested the fix of [model-mesh-isolates-builder](model-mesh-isolates-builder.md). The stakes are unequal, and `no-forward` covers
90% or 97% of the validators, with under a third of the stake.

**Cause.** Such a peer still sends its control messages, so the mesh keeps it. A large validator then got a payload or a proof only if the builder or another large
validator happened to publish or announce to it. In each of three traced no-ops, one large validator lacked chunks at the deadline. With the small ones, it completed the `late` evidence.

**Earlier attempts.** Peers that are drawn by stake took the no-ops of one such run from 21 of 30 slots to 1. With retries of blocks through the largest validators too,
6 of 720 slots in 24 such runs were no-ops. Peer scores, with which gossipsub prunes such peers, were not tried: they need several slots, and answer only this one fault.

**Fix.** The mesh modes have the fallback that F8 gives relayed proofs, for both topics. Backup relays are drawn by stake. One that lacks a chunk two hops before the deadline
requests the whole message from the publisher, and forwards it. The rule does not depend on why the mesh failed. It applies only with unequal stakes, and not to unpaced `whole`.

Each cell has the no-ops in 20 runs of 40 slots, and the mean megabytes of a run. Three of 100 validators forward.

| Gossip | Proofs | Before | After |
|---|---|---|---|
| `announced` | 300 kB | 8; 1,129 | 0; 1,348 |
| `announced` | 1 kB | 3; 105 | 0; 101 |
| `whole` | 300 kB | 1; 1,702 | 0; 1,851 |
| `whole` | 1 kB | 3; 129 | 0; 121 |

The last column includes [the limits for slow builders](tproto-backup-relays-overload-builder.md) and [the fetching of missed blocks](../protocol/fuzz-no-forward-delays-payload.md).
Without the fault, the traffic is unchanged while payloads and proofs are early. Before those limits, an independent test measured up to 18% more with late large proofs.

**Cost.** There is one new message. The copies take the builder's uplink at most an eighth of the delay bound on average, for each payload and proof. A slow builder therefore has fewer
backup relays, and may miss a large validator. The rows of mesh runs with unequal stakes change if a payload or a large proof is incomplete two thirds of the delay bound before its deadline.

**Test.** `mesh_delivers_every_block_if_the_small_validators_do_not_forward` was an expected failure, and now covers both modes.
