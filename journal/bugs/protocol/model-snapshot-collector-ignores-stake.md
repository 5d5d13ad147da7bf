# Snapshots got no certificate while many small validators were down

**Found by.** An independent test of the protocol, by a model. With 97 of 100 validators down, which held 31.6% of the stake, deletion was overdue in 107 of 200 slots.

**Cause.** The collector of a snapshot's signatures was drawn uniformly, so it was nearly always down.

**Fix.** It is drawn by stake, as is the validator that is asked for a missed certificate. The draws are unchanged with equal stakes, and no message is added.

**Test.** `snapshots_are_certified_while_the_small_validators_are_down` in `crates/virtual/tests/faulty_minorities.rs` failed without the fix.
