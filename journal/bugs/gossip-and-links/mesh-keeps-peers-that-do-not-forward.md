# A mesh loses some honest blocks if nine validators in ten do not forward (open)

**Found by.** A model, while it tested the fix of [model-mesh-isolates-builder](model-mesh-isolates-builder.md). The stakes are unequal, and `no-forward` covers
90% or 97% of the validators, with under a third of the stake.

**Cause.** Such a peer still sends its control messages, so the mesh keeps it. A large validator then gets a payload only if the builder or another large
validator happens to publish or announce to it. That was seen for one slot; the no-ops with large proofs were not traced.

**Tried.** Peers that are drawn by stake took the no-ops of one such run from 21 of 30 slots to 1. With retries of blocks through the largest validators too,
6 of 720 slots in 24 such runs are no-ops. `segmented` had none in 480. Peer scores, with which gossipsub prunes such peers, were not tried.

**Test.** `mesh_delivers_every_block_if_the_small_validators_do_not_forward` in `crates/virtual/tests/faulty_minorities.rs` is expected to fail.
