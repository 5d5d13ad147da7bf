# Transfers still changed rows if a builder and its twin built on one state

**Found by.** An independent test of the clients, by a model, in a random scenario with a `fork` and a stalled chain.

**How it showed.** The live run had another `model_digest` than the virtual one, and a schedule mismatch. `payload_received_count` and the traffic of four slots differed.

**Cause.** [The earlier fix](clients-transfers-change-fork-rows.md) gave the twin no transfers. On one parent, member and twin built the same payload without clients and two
payloads with them, so a transfer decided whether the sides shared their gossip.

**Fix.** A twin's payload has the highest bit of the builder's id set, on both backends, so the two always differ. A payload of under four bytes lacks that bit, and has no transfer either.

**Not chosen.** Giving the twin the member's transfers would not suffice, because the two build at different instants, and a transfer can arrive in between.

**Cost.** The rows of runs with builders in a `fork` can change. The attack now splits the payloads too.

**Elsewhere.** By the code, a builder that restarts and bids again for the same slot and parent could build another payload only if a transfer has arrived meanwhile. That was not reproduced.
The live fuzzer now submits transfers.

**Test.** `transfers_change_no_model_column_if_a_builder_and_its_twin_build_on_one_state` in `crates/virtual/tests/input_log.rs` failed without the fix.
