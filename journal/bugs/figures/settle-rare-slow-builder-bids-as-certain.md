# A builder on a slow uplink that seldom wins bids as if its blocks were certain

**Open.**

**Found by.** An independent test of the open leads of 0.6.0, by a model.

**Symptom.** With a win share of 2%, an uplink of 1 Mbit/s and payloads of 2 MB, a builder bids 91% of the value and wins 11 of 600 slots. Each is a no-op.

**Cause.** The pilots run with whichever builders win their slots, and all builders share the result.

**Fix.** None was tried. It needs pilots and a budget for each link class of builders, and so a new form of `economics.proving_budget`.

**Test.** `rare_winner_on_a_slow_uplink_bids_by_its_own_chance` in `crates/virtual/tests/theory/bids.rs` is expected to fail.
