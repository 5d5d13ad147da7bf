# `no-forward` on the fastest fifth of the validators made every honest block a no-op

**Found by.** An independent test of the protocol, by a model. At 1,000 validators, 12 of 12 blocks were no-ops, and most proofs reached 62 validators.
Many small validators with under a third of the stake had the same effect.

**Cause.** Both proof relays of every group are among its fastest members. A relay's acknowledgement ended the builder's retries, and validators asked only
other proof relays. The sources of a missing proof, and the relays of a broadcast's retry, were chosen without regard to stake.

**Fix.** Rule F8 (`backup_relays.rs`): about six validators of each group, drawn by stake for each slot, ask the builder if they lack the proof a delay bound
before the deadline, and relay its answer. Proof sources are drawn by stake, and half of a retry goes to a group's largest members. Without the latter, a large
validator sometimes missed the block itself. No safety rule changed.

**Failed attempts.** The builder first answered for a large proof whenever an estimate of the delivery time had passed. With 300 kB proofs and 3% packet loss,
that added up to 63% to the traffic, and made the measured decision time up to 166 ms earlier. Waiting for most of a group's backup relays barely helped,
because whole groups were slow. The builder now also counts the time from the group's acknowledgement, which leaves 2% and the earlier decision times.

**Cost.** None in a slot whose proof is early: 100 slots of `standard` have the same bytes and messages. They took 3.5 and 3.5 s of CPU time before, and 3.6 and
4.1 s after, on a loaded host with a development build. A late proof adds about 6 sqrt(N) queries, or 61 to 1,758 messages a slot at 100 validators.

**Limits.** A large proof gets this fallback only if its relays had the time to forward it by a delay bound before the deadline. Proofs that travel through a mesh
have [their own backup relays](../gossip-and-links/mesh-keeps-peers-that-do-not-forward.md).

**Tests.** The three tests of proofs in `crates/virtual/tests/faulty_minorities.rs` failed without the fix.
`validators_that_forward_nothing_cost_no_slot_as_a_third_and_make_origins_retry_together` required a late validator if nobody forwards, which was this bug.
It now requires that the median validator gets the proof only after its query.
